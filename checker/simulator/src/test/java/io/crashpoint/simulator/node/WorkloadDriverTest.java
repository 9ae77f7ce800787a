package io.crashpoint.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.target.Command;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.SnapshotSink;
import io.crashpoint.target.workload.DurableState;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadDriverTest {
  @TempDir Path directory;
  private final List<Throwable> failures = new ArrayList<>();
  private final List<WorkloadDriver.Observation> observations = new ArrayList<>();

  /** Sums the first bytes of its commands, and fails on one that is not positive. */
  private static class Sum implements Workload, WorkloadState {
    private long index;
    private int total;

    @Override
    public byte[] createCommand(RandomGenerator random, int suggestedBytes) {
      return new byte[1];
    }

    @Override
    public WorkloadState openState(Path stateDirectory) {
      return this;
    }

    @Override
    public long getAppliedIndex() {
      return index;
    }

    @Override
    public void applyCommand(long commandIndex, byte[] command) throws IOException {
      if (command[0] == 0) {
        throw new AssertionError("zero");
      }
      if (command[0] < 0) {
        throw new IOException("negative");
      }
      index = commandIndex;
      total += command[0];
    }

    @Override
    public void writeSnapshot(OutputStream output) throws IOException {
      output.write(total);
    }

    @Override
    public void restoreSnapshot(long appliedIndex, InputStream input) throws IOException {
      index = appliedIndex;
      total = input.readAllBytes()[0];
    }

    @Override
    public long computeDigest() {
      return total;
    }
  }

  private static final class DurableSum extends Sum implements DurableState {
    @Override
    public void flushState() {}
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "1, 2, 50", "-1, -1, 50"})
  void durableStateIsRestoredOnlyFromSnapshotOfAnotherDisk(
      long senderDiskId, long receiverDiskId, int expectedTotal) throws IOException {
    WorkloadDriver sender = createDriver(new DurableSum(), senderDiskId);
    sender.applyCommand(5, new byte[] {50});
    Sum state = new DurableSum();

    createDriver(state, receiverDiskId).restoreSnapshot(sender.captureSnapshot().get());

    assertThat(state.total).isEqualTo(expectedTotal);
    assertThat(observations.contains(new WorkloadDriver.LocalSnapshotAhead(5, 0)))
        .isEqualTo(expectedTotal == 0);
  }

  @Test
  void captureAfterCloseIsFailure() throws IOException {
    WorkloadDriver driver = createDriver(new Sum(), 0);
    driver.closeState();

    driver.captureSnapshot();

    assertThat(failures).singleElement().isInstanceOf(IllegalStateException.class);
  }

  @Test
  void stateAheadOfTheLibraryGetsNoCommandTwice() throws IOException {
    Sum source = new Sum();
    source.applyCommand(5, new byte[] {50});
    KeyValueStateMachine sender = createStateMachine(source);
    applyCommand(sender, 3, 20);
    Sum target = new Sum();
    KeyValueStateMachine receiver = createStateMachine(target);

    transferSnapshot(sender, receiver);
    applyCommand(receiver, 5, 30);
    applyCommand(receiver, 7, 1);
    transferSnapshot(sender, receiver);

    assertThat(List.of(source.total, target.total)).containsExactly(50, 51);
    assertThat(target.index).isEqualTo(7);
    assertThat(failures).isEmpty();
  }

  @Test
  void failedStateIsReportedAndNotCalledAgain() throws IOException {
    Sum state = new Sum();
    KeyValueStateMachine stateMachine = createStateMachine(state);

    applyCommand(stateMachine, 1, -1);
    applyCommand(stateMachine, 2, 1);

    assertThat(failures).singleElement().isInstanceOf(IOException.class);
    assertThat(state.index).isZero();
  }

  @Test
  void errorIsReportedBeforeTheLibraryCanCatchIt() throws IOException {
    KeyValueStateMachine stateMachine = createStateMachine(new Sum());

    assertThatThrownBy(() -> applyCommand(stateMachine, 1, 0)).hasMessage("zero");

    assertThat(failures).singleElement().isInstanceOf(AssertionError.class);
  }

  private WorkloadDriver createDriver(Sum state, long diskId) throws IOException {
    WorkloadDriver driver = new WorkloadDriver(observations::add, failures::add, () -> diskId);
    driver.openState(state, directory);
    return driver;
  }

  private KeyValueStateMachine createStateMachine(Sum state) throws IOException {
    return new KeyValueStateMachine(1_000, event -> {}, createDriver(state, 0), call -> {});
  }

  private static void applyCommand(KeyValueStateMachine stateMachine, long index, int amount) {
    byte[] value = {(byte) amount};
    stateMachine.applyCommand(
        index,
        new Command(index, Command.Operation.PUT, WorkloadDriver.KEY, new byte[0], value).encode());
  }

  private static void transferSnapshot(KeyValueStateMachine sender, KeyValueStateMachine receiver) {
    SnapshotSink sink = receiver.beginRestore();
    sender
        .captureSnapshot()
        .readChunks(64)
        .forEach(chunk -> sink.writeBytes(ByteBuffer.wrap(chunk)));
    sink.finishRestore();
  }
}
