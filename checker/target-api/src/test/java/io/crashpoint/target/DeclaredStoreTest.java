package io.crashpoint.target;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.target.DeclaredStore.Atomicity;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeclaredStoreTest {
  private enum Call {
    APPEND,
    COMMIT
  }

  /** A crash point, with the calls that were durable and the calls that had begun. */
  private record Crash(DiskState disk, int durableCount, List<String> begunCalls) {}

  /** One incarnation of a store, which records the disk before each of its storage calls. */
  private static final class Incarnation {
    final List<Crash> crashes = new ArrayList<>();
    final List<String> calls = new ArrayList<>();
    final SimulatedDisk disk;
    final NodeEnvironment environment;
    DeclaredStore<Call> store;
    int durableCount;
    CallKind failingKind;
    final Queue<IoFault> faults = new ArrayDeque<>();

    Incarnation(DiskImage image) {
      disk = new SimulatedDisk(image, this::captureCrash);
      disk.setRetryingPath(DeclaredStore.FILE_NAME);
      environment =
          (NodeEnvironment)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {NodeEnvironment.class},
                  (proxy, method, arguments) ->
                      method.getName().equals("getDataDirectory") ? disk.getRoot() : null);
    }

    IoFault captureCrash(StorageCall call) {
      if (store != null) {
        crashes.add(new Crash(disk.captureState(), durableCount, List.copyOf(calls)));
      }
      return !faults.isEmpty() && call.kind() == failingKind ? faults.poll() : null;
    }

    Incarnation openStore(Atomicity atomicity) throws IOException {
      store =
          DeclaredStore.openJournal(
              environment,
              Call.class,
              atomicity,
              (call, payload) -> calls.add(call + new String(payload, StandardCharsets.UTF_8)));
      return this;
    }

    /** Payloads repeat, so a record that a crash cut off would be valid in a later incarnation. */
    void makeCalls(Random random) throws IOException {
      for (int count = 0; count < 6; count++) {
        Call call = random.nextInt(3) == 0 ? Call.COMMIT : Call.APPEND;
        String payload = "x".repeat(700 * random.nextInt(2));
        calls.add(call + payload);
        if (call == Call.COMMIT) {
          store.recordFlushingCall(call, payload.getBytes(StandardCharsets.UTF_8));
          durableCount = calls.size();
        } else {
          store.recordCall(call, payload.getBytes(StandardCharsets.UTF_8));
        }
      }
      captureCrash(null);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE", "DATA_SYNC"})
  void keepsACallThatIsFlushedAfterAFailure(CallKind failingKind) throws IOException {
    Incarnation first = new Incarnation(formatDisk()).openStore(Atomicity.CALL);
    first.failingKind = failingKind;
    first.faults.addAll(
        failingKind == CallKind.WRITE
            ? List.of(IoFault.SHORT_WRITE, IoFault.EIO)
            : List.of(IoFault.EIO));
    assertThatThrownBy(() -> first.store.recordFlushingCall(Call.APPEND, new byte[10_000]))
        .isInstanceOf(IOException.class);
    first.store.recordFlushingCall(Call.COMMIT, new byte[0]);
    DiskImage image = first.disk.captureState().createImage(DiskModel.LINUX, Loss.ALL);
    assertThat(new Incarnation(image).openStore(Atomicity.CALL).calls).endsWith("COMMIT");
  }

  private static DiskImage formatDisk() throws IOException {
    Incarnation incarnation = new Incarnation(DiskImage.EMPTY);
    DeclaredStore.formatJournal(incarnation.environment);
    return incarnation.disk.captureState().createImage(DiskModel.LINUX, Loss.NONE);
  }

  @ParameterizedTest
  @EnumSource
  void recoversAPrefixThatHoldsEveryFlushedCall(Atomicity atomicity) throws IOException {
    Random random = new Random(1);
    boolean unflushedCallSurvived = false;
    boolean callLost = false;
    for (int history = 0; history < 20; history++) {
      Incarnation incarnation = new Incarnation(formatDisk()).openStore(atomicity);
      for (int restart = 0; restart < 3; restart++) {
        incarnation.makeCalls(random);
        List<Incarnation> successors = new ArrayList<>();
        for (Crash crash : incarnation.crashes) {
          for (DiskModel model : List.of(DiskModel.PROCESS, DiskModel.LINUX, DiskModel.TORN)) {
            for (Loss loss : crash.disk().listLosses(model)) {
              Incarnation next =
                  new Incarnation(crash.disk().createImage(model, loss)).openStore(atomicity);
              assertThat(next.calls.size())
                  .isBetween(crash.durableCount(), crash.begunCalls().size());
              assertThat(next.calls).isEqualTo(crash.begunCalls().subList(0, next.calls.size()));
              unflushedCallSurvived |=
                  !next.calls.isEmpty()
                      && next.calls.get(next.calls.size() - 1).startsWith("APPEND");
              callLost |= next.calls.size() < crash.begunCalls().size() - 1;
              next.durableCount = crash.durableCount();
              successors.add(next);
            }
          }
        }
        incarnation = successors.get(random.nextInt(successors.size()));
      }
    }
    assertThat(unflushedCallSurvived).isEqualTo(atomicity == Atomicity.CALL);
    assertThat(callLost).isTrue();
  }

  @Test
  void refusesAnotherFormatVersion() throws IOException {
    Incarnation incarnation = new Incarnation(DiskImage.EMPTY);
    Files.write(incarnation.disk.getRoot().resolve("store-journal"), new byte[] {0, 0, 0, 2});
    assertThatThrownBy(() -> incarnation.openStore(Atomicity.CALL))
        .hasMessageContaining("format version 2");
  }
}
