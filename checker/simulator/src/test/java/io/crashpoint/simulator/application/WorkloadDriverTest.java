package io.crashpoint.simulator.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.target.Command;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.SnapshotSink;
import io.crashpoint.target.SnapshotSource;
import io.crashpoint.target.workload.CapturedState;
import io.crashpoint.target.workload.CheckpointState;
import io.crashpoint.target.workload.DurableState;
import io.crashpoint.target.workload.ServiceState;
import io.crashpoint.target.workload.StoreDigest;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadDriverTest {
  @TempDir Path directory;
  private final List<Throwable> failures = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();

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

  private static class DurableSum extends Sum implements DurableState {
    @Override
    public void flushState() {}
  }

  /** Its checkpoint has a file whose size is proportional to the total, in a subdirectory. */
  private static final class FileSum extends Sum implements CheckpointState {
    private static final int BYTES_PER_UNIT = 40_000;

    @Override
    public void createCheckpoint(Path checkpoint) throws IOException {
      Path nested = Files.createDirectories(checkpoint.resolve("nested"));
      Files.createFile(checkpoint.resolve("empty"));
      Files.write(nested.resolve("total"), new byte[super.total * BYTES_PER_UNIT]);
    }

    @Override
    public void restoreCheckpoint(long appliedIndex, Path checkpoint) throws IOException {
      assertThat(checkpoint.resolve("empty")).isEmptyFile();
      super.index = appliedIndex;
      super.total = (int) Files.size(checkpoint.resolve("nested/total")) / BYTES_PER_UNIT;
    }
  }

  @ParameterizedTest
  @CsvSource({"5, true", "4, false", "0, false"})
  void restoreOfDurableStateIsViolationOnlyOnTheFlushedDisk(
      long highestFlushedIndex, boolean isViolation) throws IOException {
    WorkloadDriver sender = createDriver(new DurableSum());
    sender.applyCommand(5, 1, new byte[] {50});
    InputStream snapshot =
        sender.captureSnapshot(WorkloadDriver.APPLIED_INDEX).writer().get().openStream();
    Sum state = new DurableSum();

    createDriver(state).restoreSnapshot(snapshot);

    assertThat(state.total).isEqualTo(50);
    WorkloadObligation obligation =
        new WorkloadObligation(new ReplayHistory(), highestFlushedIndex, 0);
    assertThat(observations)
        .filteredOn(Observation.RestoreStarted.class::isInstance)
        .singleElement()
        .matches(restore -> (obligation.findProblem(restore) != null) == isViolation);
  }

  @Test
  void restoreOnUntrackedDiskIsNoViolation() {
    Observation restore = new Observation.RestoreStarted(5, 0);

    assertThat(WorkloadObligation.NONE.findProblem(restore)).isNull();
  }

  /** The store has the commands through index 4, so it cannot repeat their results. */
  @Test
  void resultIsIgnoredIfAStoreAlreadyIncludedTheCommand() throws IOException {
    class ShardedSum extends Sum implements ServiceState {
      @Override
      public byte[] executeCommand(long index, byte[] command) throws IOException {
        super.applyCommand(index, command);
        return command;
      }

      @Override
      public Map<String, StoreDigest> computeStoreDigests() {
        return Map.of("shard", new StoreDigest(Math.max(4, getAppliedIndex()), 0));
      }
    }
    WorkloadDriver driver = createDriver(new ShardedSum());
    observations.clear();

    List.of(3, 4, 5).forEach(index -> driver.applyCommand(index, index, new byte[] {1}));

    assertThat(observations)
        .filteredOn(
            seen -> seen instanceof Observation.StateReached state && state.result() != null)
        .extracting("expectedIndex")
        .containsExactly(5L);
  }

  /** A prefix that does not exceed the previous snapshot is replaced by a whole flush. */
  @Test
  void flushedPrefixMovesSnapshotBackButAlwaysAdvances() throws IOException {
    KeyValueStateMachine stateMachine =
        createStateMachine(
            new DurableSum() {
              @Override
              public long flushPrefix() {
                return 3;
              }
            });
    List.of(2, 3, 5).forEach(index -> applyCommand(stateMachine, index, 1));

    assertThat(stateMachine.captureFlushedSnapshot().getState().lastCommandIndex()).isEqualTo(3);
    assertThat(stateMachine.captureFlushedSnapshot().getState().lastCommandIndex()).isEqualTo(5);
    assertThat(observations)
        .containsSubsequence(new Observation.FlushCompleted(3), new Observation.FlushCompleted(5));
  }

  @Test
  void transfersNestedCheckpointAfterLaterCommandAndDeletesIt() throws IOException {
    KeyValueStateMachine sender = createStateMachine(new FileSum());
    Sum state = new FileSum();
    KeyValueStateMachine receiver = createStateMachine(state);
    applyCommand(sender, 3, 20);
    SnapshotSource source = sender.captureSnapshot();
    applyCommand(sender, 4, 1);

    restoreChunks(source.readChunks(10_000), receiver);

    assertThat(failures).isEmpty();
    assertThat(List.of(state.index, (long) state.total)).containsExactly(3L, 20L);
    assertThat(directory.resolve("workload-checkpoints")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedPayloadNeverReachesTheState(boolean isTruncated) throws IOException {
    KeyValueStateMachine sender = createStateMachine(new FileSum());
    Sum state = new FileSum();
    KeyValueStateMachine receiver = createStateMachine(state);
    applyCommand(sender, 3, 20);
    List<byte[]> chunks = sender.captureSnapshot().readChunks(10_000);
    chunks.get(5)[0] ^= (byte) (isTruncated ? 0 : 1);

    restoreChunks(isTruncated ? chunks.subList(0, 5) : chunks, receiver);

    assertThat(receiver.getDigest().intact()).isFalse();
    assertThat(state.index).isZero();
  }

  @Test
  void stateIsClosedWhileItsCapturedSnapshotIsWritten() throws IOException {
    List<String> calls = new ArrayList<>();
    AtomicReference<WorkloadDriver> driver = new AtomicReference<>();
    Sum state =
        new Sum() {
          @Override
          public CapturedState captureState() {
            return output -> driver.get().closeState();
          }

          @Override
          public void closeState() {
            calls.add("close");
          }
        };
    driver.set(createDriver(state));

    driver.get().captureSnapshot(WorkloadDriver.APPLIED_INDEX).writer().get();

    assertThat(calls).containsExactly("close");
  }

  @Test
  void captureAfterCloseIsFailure() throws IOException {
    WorkloadDriver driver = createDriver(new Sum());
    driver.closeState();

    driver.captureSnapshot(WorkloadDriver.APPLIED_INDEX);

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

  private WorkloadDriver createDriver(Sum state) throws IOException {
    WorkloadDriver driver = new WorkloadDriver(observations::add, failures::add);
    driver.openState(state, directory, path -> {});
    return driver;
  }

  private KeyValueStateMachine createStateMachine(Sum state) throws IOException {
    return new KeyValueStateMachine(1_000, event -> {}, createDriver(state), call -> {});
  }

  private static void applyCommand(KeyValueStateMachine stateMachine, long index, int amount) {
    byte[] value = {(byte) amount};
    stateMachine.applyCommand(
        index,
        new Command(index, Command.Operation.PUT, WorkloadDriver.KEY, new byte[0], value).encode());
  }

  private static void transferSnapshot(KeyValueStateMachine sender, KeyValueStateMachine receiver) {
    restoreChunks(sender.captureSnapshot().readChunks(64), receiver);
  }

  private static void restoreChunks(List<byte[]> chunks, KeyValueStateMachine receiver) {
    SnapshotSink sink = receiver.beginRestore();
    chunks.forEach(chunk -> sink.writeBytes(ByteBuffer.wrap(chunk)));
    sink.finishRestore();
  }
}
