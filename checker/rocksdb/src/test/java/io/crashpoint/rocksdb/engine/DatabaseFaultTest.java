package io.crashpoint.rocksdb.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.rocksdb.TestHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What no test of the real engine reaches: faults inside a call, and the timing of flushes. */
class DatabaseFaultTest {
  private static final int WRITE_COUNT = 24;
  private static final byte[] KEY = {1};
  private static final List<FamilyDescriptor> FAMILIES =
      Stream.of(FamilyDescriptor.getDefaultName(), new byte[] {'b'})
          .map(
              name ->
                  new FamilyDescriptor(
                      name,
                      MergeFunction.createAppender(new byte[0]),
                      1 << 20,
                      true,
                      0,
                      false,
                      false,
                      false))
          .toList();

  /** Flushes after about one write in three. */
  private static final EngineHost FLUSHING_HOST =
      new TestHost() {
        @Override
        public boolean selectWrite(long contentHash, int interval) {
          return contentHash % 3 == 0;
        }
      };

  private record CrashPoint(DiskState state, int syncedCount) {}

  private CallInterceptor interceptor = CallInterceptor.NONE;
  private final SimulatedDisk disk =
      new SimulatedDisk(DiskImage.EMPTY, call -> interceptor.beforeCall(call));
  private int syncedCount;

  @ParameterizedTest
  @CsvSource({"LINUX, false", "LINUX, true", "PORTABLE, false", "PORTABLE, true"})
  void aCrashAtAnyCallKeepsAPrefixWithEverySyncedWrite(DiskModel model, boolean atomicFlush)
      throws IOException {
    RecordFiles.createDirectory(disk.getRoot().resolve("database"));
    RecordFiles.syncDirectory(disk.getRoot());
    List<CrashPoint> crashPoints = new ArrayList<>();
    interceptor =
        call -> {
          crashPoints.add(new CrashPoint(disk.captureState(), syncedCount));
          return null;
        };
    Database database = openDatabase(FLUSHING_HOST, disk, atomicFlush);
    for (int count = 1; count <= WRITE_COUNT; count++) {
      boolean shouldSync = count % 4 == 0;
      appendByte(database, count, true, shouldSync);
      syncedCount = shouldSync ? count : syncedCount;
      if (count == WRITE_COUNT / 2) {
        database.closeDatabase();
        database = openDatabase(FLUSHING_HOST, disk, atomicFlush);
      }
    }

    assertThat(crashPoints).hasSizeGreaterThan(4 * WRITE_COUNT);
    for (CrashPoint point : crashPoints) {
      for (Loss loss : point.state.listLosses(model)) {
        List<byte[]> values = recoverValues(point.state.createImage(model, loss));
        assertThat(values.get(0))
            .as("after %s", point.state.describeLoss(model, loss))
            .isEqualTo(createSequence(values.get(0).length))
            .isEqualTo(values.get(1))
            .hasSizeGreaterThanOrEqualTo(point.syncedCount);
      }
    }
  }

  @Test
  void anIoErrorFailsAllLaterWrites() throws IOException {
    Database database = openDatabase(new TestHost(), disk, false);
    interceptor = call -> IoFault.EIO;
    assertThatThrownBy(() -> appendByte(database, 1, true, true)).isInstanceOf(IOException.class);
    interceptor = CallInterceptor.NONE;

    assertThatThrownBy(() -> appendByte(database, 1, true, true))
        .hasMessageContaining("Input/output error");
  }

  @Test
  void writesResumeAfterAFullDiskAtAnyCall() throws IOException {
    int failureCount = 0;
    for (int failedCall = 1; failedCall < 60; failedCall++) {
      int[] remainingCallCount = {Integer.MAX_VALUE};
      SimulatedDisk fullDisk =
          new SimulatedDisk(
              DiskImage.EMPTY, call -> --remainingCallCount[0] == 0 ? IoFault.ENOSPC : null);
      Database database = openDatabase(FLUSHING_HOST, fullDisk, false);
      RecordFiles.syncDirectory(fullDisk.getRoot());
      remainingCallCount[0] = failedCall;
      for (int count = 1; count <= WRITE_COUNT; count++) {
        try {
          appendByte(database, count, true, true);
        } catch (IOException exception) {
          failureCount++;
          appendByte(database, count, true, true);
        }

        assertThat(recoverValues(fullDisk.captureState().createImage(DiskModel.PORTABLE, Loss.ALL)))
            .as("with ENOSPC at call %s", failedCall)
            .containsExactly(createSequence(count), createSequence(count));
      }
    }
    assertThat(failureCount).isPositive();
  }

  /** See journal/bugs/flush-poll-on-full-disk-does-not-end.md. */
  @Test
  void eachPollOfAFlushOnAFullDiskWritesAgainBecauseOfOpenBug() throws IOException {
    boolean[] isFull = {false};
    int[] failedCallCount = {0};
    SimulatedDisk fullDisk =
        new SimulatedDisk(
            DiskImage.EMPTY,
            call -> {
              if (!isFull[0] || call.kind() != CallKind.WRITE) {
                return null;
              }
              failedCallCount[0]++;
              return IoFault.ENOSPC;
            });
    Database database = openDatabase(new TestHost(), fullDisk, false);
    appendByte(database, 1, false, false);
    database.requestFlush(database.listFamilies(), false);
    isFull[0] = true;

    for (int pollCount = 0; pollCount < 100; pollCount++) {
      assertThat(database.pollFlushes(() -> database.getDefaultFamily().listFrozenEntries().size()))
          .isPositive();
    }

    // A poll should not repeat the flush without bound.
    assertThat(failedCallCount[0]).isGreaterThan(90);
  }

  @Test
  void aFlushThatNobodyWaitsForIsNotDurableAtOnce() throws IOException {
    Database database = openDatabase(new TestHost(), disk, true);
    appendByte(database, 1, false, false);

    database.requestFlush(database.listFamilies(), false);
    assertThat(recoverValues(disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE)).get(0))
        .isEmpty();

    database.pauseBackgroundWork();
    assertThat(recoverValues(disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE)).get(0))
        .containsExactly(1);
  }

  @Test
  void aKillDuringTheFirstOpenCanLeaveOnlyTheDefaultFamily() throws IOException {
    List<DiskState> states = new ArrayList<>();
    interceptor =
        call -> {
          states.add(disk.captureState());
          return null;
        };
    openDatabase(new TestHost(), disk, true);
    states.add(disk.captureState());

    Set<Integer> familyCounts = new HashSet<>();
    for (DiskState state : states) {
      Path directory =
          new SimulatedDisk(state.createImage(DiskModel.PROCESS, Loss.NONE), CallInterceptor.NONE)
              .getRoot()
              .resolve("database");
      if (Files.exists(directory.resolve(Manifest.CURRENT_NAME))) {
        familyCounts.add(DatabaseDirectory.listFamilyNames(directory).size());
      }
    }
    assertThat(familyCounts).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void aFlushIsNotDurableOnceItIsNoLongerPending() throws IOException {
    Database database = openDatabase(new TestHost(), disk, true);
    appendByte(database, 1, false, false);
    database.requestFlush(database.listFamilies(), false);
    LongSupplier pending = () -> database.isFlushPending(database.getDefaultFamily()) ? 1 : 0;
    LongSupplier running = () -> database.isFlushRunning() ? 1 : 0;

    assertThat(List.of(database.pollFlushes(pending), database.pollFlushes(pending)))
        .containsExactly(1L, 0L);
    assertThat(recoverValues(disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE)).get(0))
        .isEmpty();
    assertThat(List.of(database.pollFlushes(running), database.pollFlushes(running)))
        .containsExactly(1L, 0L);
    assertThat(recoverValues(disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE)).get(0))
        .containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({"LINUX, false", "LINUX, true", "PORTABLE, false", "PORTABLE, true"})
  void aCrashAmongRequestedFlushesKeepsEverySyncedWrite(DiskModel model, boolean atomicFlush)
      throws IOException {
    Database database = openDatabase(new TestHost(), disk, atomicFlush);
    RecordFiles.syncDirectory(disk.getRoot());
    List<CrashPoint> crashPoints = new ArrayList<>();
    interceptor =
        call -> {
          crashPoints.add(new CrashPoint(disk.captureState(), syncedCount));
          return null;
        };
    for (int count = 1; count <= WRITE_COUNT; count++) {
      boolean shouldSync = count % 4 == 0;
      appendByte(database, count, true, shouldSync);
      syncedCount = shouldSync ? count : syncedCount;
      if (count % 3 == 0) {
        database.requestFlush(database.listFamilies(), false);
      }
    }

    for (CrashPoint point : crashPoints) {
      for (Loss loss : point.state.listLosses(model)) {
        for (byte[] value : recoverValues(point.state.createImage(model, loss))) {
          assertThat(value)
              .as("after %s", point.state.describeLoss(model, loss))
              .isEqualTo(createSequence(value.length))
              .hasSizeGreaterThanOrEqualTo(point.syncedCount);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void aCloseWithoutFlushCancelsAFlushThatNobodyWaitsFor(boolean avoidsFlush, int expectedLength)
      throws IOException {
    Database database = openDatabase(new TestHost(), disk, true, avoidsFlush);
    appendByte(database, 1, false, false);
    database.requestFlush(database.listFamilies(), false);

    database.closeDatabase();

    assertThat(recoverValues(disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE)).get(0))
        .hasSize(expectedLength);
  }

  @Test
  void damageBeforeTheLastManifestRecordFailsTheOpen() throws IOException {
    Database database = openDatabase(new TestHost(), disk, true);
    Path manifest = database.getDirectory().resolve(database.getFiles().getManifestName());
    long lastRecordOffset = 0;
    for (int count = 1; count <= 2; count++) {
      lastRecordOffset = Files.size(manifest);
      appendByte(database, count, false, false);
      database.requestFlush(database.listFamilies(), true);
    }
    database.closeDatabase();

    for (int offset = 0; offset < lastRecordOffset; offset++) {
      invertBit(manifest, offset);
      assertThatThrownBy(() -> openDatabase(new TestHost(), disk, true), "offset %s", offset)
          .isInstanceOf(StatusException.class)
          .hasMessageContaining("manifest");
      invertBit(manifest, offset);
    }
  }

  @Test
  void aTableFileThatIsAheadOfADamagedWalFailsTheOpen() throws IOException {
    Database database = openDatabase(new TestHost(), disk, false);
    Path directory = database.getDirectory();
    Path wal =
        directory.resolve(WriteAheadLog.selectNames(RecordFiles.listNames(directory)).get(0));
    appendByte(database, 1, true, true);
    appendByte(database, 2, true, true);
    database.requestFlush(List.of(database.getDefaultFamily()), true);
    database.closeDatabase();

    invertBit(wal, 10);

    assertThatThrownBy(() -> openDatabase(new TestHost(), disk, false))
        .isInstanceOf(StatusException.class)
        .hasMessageContaining("SST file is ahead of WALs");
  }

  private static void invertBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  private static Database openDatabase(EngineHost host, SimulatedDisk disk, boolean atomicFlush)
      throws IOException {
    return openDatabase(host, disk, atomicFlush, false);
  }

  private static Database openDatabase(
      EngineHost host, SimulatedDisk disk, boolean atomicFlush, boolean avoidFlushDuringShutdown)
      throws IOException {
    DatabaseOptions options =
        new DatabaseOptions(
            DatabaseOptions.Access.READ_WRITE,
            true,
            true,
            false,
            atomicFlush,
            false,
            false,
            avoidFlushDuringShutdown,
            false,
            false,
            DatabaseOptions.RowCache.NONE);
    return new Database(host, disk.getRoot().resolve("database"), options, FAMILIES);
  }

  /** Appends to one value in each family, so that a lost or repeated write shows. */
  private static void appendByte(Database database, int value, boolean usesWal, boolean shouldSync)
      throws IOException {
    database.writeBatch(
        Stream.of(0, 1)
            .map(id -> new Mutation(Mutation.Kind.MERGE, id, KEY, new byte[] {(byte) value}))
            .toList(),
        usesWal,
        shouldSync);
  }

  private static List<byte[]> recoverValues(DiskImage image) throws IOException {
    Database database =
        openDatabase(new TestHost(), new SimulatedDisk(image, CallInterceptor.NONE), false);
    return database.listFamilies().stream()
        .map(
            family ->
                Objects.requireNonNullElse(
                    Treap.findValue(database.getContent(family, false), KEY), new byte[0]))
        .toList();
  }

  private static byte[] createSequence(int length) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) (index + 1);
    }
    return bytes;
  }
}
