package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.cli.TestStore.Roles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts a store with an old or empty disk. It needs the packages that .ci/fleet installs. */
@Execution(ExecutionMode.CONCURRENT)
final class StoreRestoreCheck {
  /** Longer than the leader lock and one repetition of Patroni's leader race. */
  private static final Duration START_DELAY = Duration.ofSeconds(45);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  /** Two members hold the last commits. One loses them, and the other starts last. */
  @ParameterizedTest
  @CsvSource({
    "primary, rm -rf $DISK && mv old $DISK",
    "primary, rm -rf $DISK/postgres && mv old/postgres $DISK",
    "primary, rm -rf $DISK",
    "standby, rm -rf $DISK && mv old $DISK",
    "standby, rm -rf $DISK"
  })
  void waitsForOnlyMemberWithEveryCommit(String role, String diskCommand) throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = store.startStore();
      int restored = role.equals("primary") ? roles.primary() : roles.synchronous();
      store.copyMember(restored);
      store.killMembers(roles.asynchronous());
      store.commitArtifacts();
      store.killMembers(roles.primary(), roles.synchronous());
      store.runShell("DISK=store-" + restored + "; " + diskCommand);

      store.startMembers(restored, roles.asynchronous());
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < START_DELAY.toNanos()) {
        assertThat(store.queryPrimary("SELECT 'a primary'")).isEmpty();
        Thread.sleep(500);
      }
      store.startMembers(3 - restored - roles.asynchronous());
      store.waitUntilReady();
      store.commitAndAudit();
    }
  }

  @Test
  void recoversFromRestartOfAllAndStartsWithTwoOnlyByForce() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      store.startStore();
      store.killMembers(0, 1, 2);
      store.startMembers(0, 1, 2);
      store.waitUntilReady();
      store.commitAndAudit();

      Roles roles = store.findRoles();
      store.killMembers(0, 1, 2);
      store.runShell("truncate -s 0 patroni-?.log");
      store.startMembers(roles.synchronous(), roles.asynchronous());
      for (int index : List.of(roles.synchronous(), roles.asynchronous())) {
        store.waitForLog(index, "waits for member" + roles.primary() + ",");
      }
      assertThat(store.queryPrimary("SELECT 'a primary'")).isEmpty();
      store.runShell(TestStore.locateScript("force-store-start") + " config/store");
      store.commitAndAudit();
    }
  }

  @Test
  void startsFromOneLogOnlyIfDataLossIsAccepted() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = store.startStore();
      // The member rejoins etcd with an id that its damaged disk will not derive.
      store.killMembers(roles.synchronous());
      store.startMembers(roles.synchronous());
      store.waitUntilReady();
      store.killMembers(0, 1, 2);
      store.runShell(
          "truncate -s 0 patroni-?.log; cd store-"
              + roles.synchronous()
              + "; rm -r etcd postgres/global/pg_control");
      store.startMembers(roles.primary(), roles.synchronous());
      store.waitForLog(roles.primary(), "waits for member" + roles.asynchronous() + ",");

      String command = TestStore.locateScript("force-store-start") + " config/store";
      store.runShell(command + " 2>refusal; (($? == 2))");
      assertThat(directory.resolve("refusal")).content().contains("may lack acknowledged commits");
      assertThat(store.queryPrimary("SELECT 'a primary'")).isEmpty();
      store.runShell(command + " --accept-data-loss");
      store.commitAndAudit();
    }
  }

  @Test
  void startsFromBackupsOfOneMemberAtATime() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = store.startStore();
      for (int index : List.of(roles.asynchronous(), roles.synchronous())) {
        store.killMembers(index);
        store.runShell(TestStore.formatSnapshotCommand("store-" + index, "backup-" + index));
        store.startMembers(index);
        store.waitUntilReady();
      }
      store.killMembers(0, 1, 2);
      store.runShell(
          "for backup in backup-?; do rm -r store-${backup#*-} && mv $backup store-${backup#*-}; done");
      store.startMembers(0, 1, 2);
      store.waitUntilReady();
      store.commitAndAudit();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "cp -a postgres copy && rm -r postgres && mv copy postgres, may be a file copy",
    "touch -r postgres/global/pg_control postgres/global/pg_control, may be a file copy",
    "touch -r postgres/PG_VERSION postgres/base/1/1259, may be a file copy",
    "cp -r postgres copy && cp -rT copy postgres, may be a file copy",
    "dd if=/dev/zero of=postgres/global/pg_control count=1 conv=notrunc, has a wrong checksum"
  })
  void clonesMemberWithUnusableDirectory(String diskCommand, String expectedCause)
      throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int standby = store.startStore().synchronous();
      store.killMembers(0, 1, 2);
      store.runShell("cd store-" + standby + " && " + diskCommand);
      Path movedDirectory = directory.resolve("store-" + standby + "/postgres.damaged");
      store.startMembers(standby);
      TestFleet.waitUntil("Patroni runs", () -> !store.findPatroni(standby).isEmpty());
      assertThat(Files.exists(movedDirectory))
          .as("moved while the others are down")
          .isEqualTo(expectedCause.contains("checksum"));

      store.startMembers((standby + 1) % 3, (standby + 2) % 3);
      store.waitUntilReady();
      store.waitForLog(standby, expectedCause);
      assertThat(movedDirectory).exists();
      store.commitAndAudit();
    }
  }

  @Test
  void electsSuspectDirectoryThatAloneHasEveryCommit() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = store.startStore();
      store.killMembers(roles.asynchronous());
      store.commitArtifacts();
      store.killMembers(roles.primary(), roles.synchronous());
      store.runShell(
          "chmod -R u+r store-%s; rm -r store-%s".formatted(roles.primary(), roles.synchronous()));
      store.startMembers(0, 1, 2);
      store.waitUntilReady();
      store.commitAndAudit();
    }
  }

  @Test
  void promotesNoSuspectDirectoryBesideTrustedMembers() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = store.startStore();
      store.killMembers(roles.synchronous(), roles.asynchronous());
      store.queryPrimary("CHECKPOINT");
      store.killMembers(roles.primary());
      store.runShell("truncate -s 0 patroni-?.log; chmod -R u+r store-" + roles.primary());
      store.startMembers(roles.synchronous(), roles.asynchronous());
      StringBuilder patroniIds = new StringBuilder();
      for (int index : List.of(roles.synchronous(), roles.asynchronous())) {
        store.waitForLog(index, "waits for member" + roles.primary() + ",");
        store.findPatroni(index).forEach(process -> patroniIds.append(' ').append(process.pid()));
      }

      // A paused Patroni does not make its standby follow the holder of the lock.
      store.runShell("kill -STOP" + patroniIds);
      store.startMembers(roles.primary());
      store.waitForLog(roles.primary(), "pre_promote script");
      store.runShell("kill -CONT" + patroniIds);

      store.waitUntilReady();
      assertThat(store.findRoles().primary()).isNotEqualTo(roles.primary());
      store.commitAndAudit();
    }
  }

  @Test
  void rejectsOnlyCopyWhoseLogEndsEarly() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      store.startStore();
      // The log that a standby needs then spans two timelines.
      store.killMembers(0, 1, 2);
      store.startMembers(0, 1, 2);
      store.waitUntilReady();
      Roles roles = store.findRoles();
      for (int index : List.of(roles.synchronous(), roles.primary())) {
        store.runShell("cp -a store-" + index + "/postgres/pg_wal early-log");
        store.commitAndAudit();
        store.stopMember(index);
        store.runShell(
            """
            set -e
            cp -a store-%2$d/postgres whole-%2$d
            cp -a store-%2$d/postgres torn-%2$d
            rm -r torn-%2$d/pg_wal
            mv early-log torn-%2$d/pg_wal
            %1$s whole-%2$d
            %1$s torn-%2$d 2>refusal || (($? == 3))
            """
                .formatted(TestStore.locateScript("check-data-directory"), index));
        assertThat(directory.resolve("refusal")).content().contains("ends before");
      }
    }
  }

  @Test
  void onlyMemberAcceptsNewAttributesButRefusesFileCopy() throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.runShell("chmod -R u+r store-0/postgres/{PG_VERSION,global,base/1}");
      store.queryPrimary("CHECKPOINT");
      store.killMembers(0);
      store.startMembers(0);
      store.commitAndAudit();
      store.killMembers(0);
      store.runShell("cp -a store-0 copy && cp -aT copy store-0");
      for (String name : List.of("copy", "store-0")) {
        store.runShell(
            "timeout 60 "
                + TestStore.locateScript("run-postgres")
                + " config/store 0 "
                + name
                + " &>output; true");
        assertThat(directory.resolve("output")).content().contains("may be a file copy");
      }
    }
  }

  @Test
  void suspectsOnlyCopiesOfCrashedServerWithoutIdentity() throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.killMembers(0);
      store.runShell(
          """
          set -e
          mv store-0/postgres original
          rm original/crashpoint.identity
          sleep 1.1
          cp -a original old-times
          cp -r original new-times
          for name in original old-times new-times; do %s $name; done
          """
              .formatted(TestStore.locateScript("check-data-directory")));
      assertThat(directory.resolve("original/crashpoint.suspect")).doesNotExist();
      assertThat(directory.resolve("old-times/crashpoint.suspect")).exists();
      assertThat(directory.resolve("new-times/crashpoint.suspect")).exists();
    }
  }

  @Test
  void acceptsLogWithPreallocatedSegments() throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.killMembers(0);
      store.runShell(
          "cp -a store-0/postgres copy && truncate -s 16M copy/pg_wal/0000000100000001000000{10..99} && "
              + TestStore.locateScript("check-data-directory")
              + " copy &>output; true");
      assertThat(directory.resolve("output")).content().isEmpty();
    }
  }

  @Test
  void rejectsCopyWithTruncatedSegments() throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.killMembers(0);
      store.runShell(
          "cp -a store-0/postgres copy && truncate -s 8K copy/pg_wal/0* && "
              + TestStore.locateScript("check-data-directory")
              + " copy &>output; (($? == 3))");
      assertThat(directory.resolve("output")).content().contains("ends before");
    }
  }

  @Test
  void trustsCrashedServerWhoseOwnerChangedAfterCheckpoint() throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.killMembers(0);
      store.runShell("chown -R --reference=store-0/postgres store-0/postgres");
      store.runShell(TestStore.locateScript("check-data-directory") + " store-0/postgres");
      ExpectedFailure.expectFailure(
          "only-store-member-refused-after-chown",
          "crashpoint.suspect",
          () ->
              assertThat(directory.resolve("store-0/postgres/crashpoint.suspect")).doesNotExist());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, primary", "3, primary", "3, standby"})
  void suspectsOnlyCopyThatBeganBeforeShutdown(int memberCount, String role) throws Exception {
    try (TestStore store = new TestStore(directory, memberCount)) {
      store.startMembers(IntStream.range(0, memberCount).toArray());
      store.waitUntilReady();
      int index = 0;
      if (memberCount > 1) {
        Roles roles = store.findRoles();
        index = role.equals("primary") ? roles.primary() : roles.synchronous();
      }
      store.commitArtifacts();
      store.runShell("cp -a store-" + index + "/postgres/base early-base; test -d early-base");
      store.commitAndAudit();
      // The tables of a standby differ from early-base only once it has replayed the commits.
      store.waitForReplay();
      store.stopMember(index);
      store.runShell(
          """
          set -e
          cp -r store-%2$d/postgres whole
          cp -a store-%2$d/postgres torn
          rm -r torn/base
          mv early-base torn/base
          cp -a torn earlier-release
          rm earlier-release/crashpoint.{identity,checksum}
          %1$s earlier-release
          %1$s whole
          %1$s torn
          """
              .formatted(TestStore.locateScript("check-data-directory"), index));
      assertThat(directory.resolve("whole/crashpoint.suspect")).doesNotExist();
      assertThat(directory.resolve("torn/crashpoint.suspect")).exists();
      ExpectedFailure.expectFailure(
          "earlier-store-copy-across-shutdown-is-trusted",
          "crashpoint.suspect",
          () -> assertThat(directory.resolve("earlier-release/crashpoint.suspect")).exists());
    }
  }

  /** The second case is the directory of a release before 0.4.0. */
  @ParameterizedTest
  @CsvSource({"true", "rm original/crashpoint.identity original/crashpoint.checksum"})
  void trustsCopyOfStoppedServerWithNewTimes(String diskCommand) throws Exception {
    try (TestStore store = new TestStore(directory, 1)) {
      store.startMembers(0);
      store.commitArtifacts();
      store.stopMember(0);
      store.runShell(
          """
          set -e
          mv store-0/postgres original
          %s
          sleep 1.1
          cp -r original store-0/postgres
          sleep 0.1
          chmod -R u+r store-0/postgres/base
          %s store-0/postgres
          """
              .formatted(diskCommand, TestStore.locateScript("check-data-directory")));
      assertThat(directory.resolve("store-0/postgres/crashpoint.suspect")).doesNotExist();

      store.runShell(
          "rm -r store-0/postgres && cp -r original store-0/postgres && chown -R --reference=original store-0/postgres");
      store.startMembers(0);
      store.commitAndAudit();
    }
  }

  @Test
  void repeatsInterruptedFirstStart() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      store.runShell(
          "source "
              + TestStore.locateScript("common.sh")
              + "; install -d -o postgres store-0; \"${run_prefix[@]}\" $postgres_bin/initdb store-0/postgres");
      store.startStore();
      store.commitAndAudit();
    }
  }

  @Test
  void keepsDataDirectoryWithoutServerPrograms() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      store.runShell(
          "mkdir -p client-bin store-0/postgres && echo 15 >store-0/postgres/PG_VERSION");
      store.runShell(
          "POSTGRES_BIN=$PWD/client-bin timeout 20 "
              + TestStore.locateScript("run-patroni")
              + " config/store 0 store-0 &>output; true");
      assertThat(directory.resolve("store-0/postgres/PG_VERSION")).exists();
      assertThat(directory.resolve("output"))
          .content()
          .contains("client-bin/postgres is not installed");
    }
  }

  @Test
  void restartsPatroniWithoutEndingMainProcessOrPostgres() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int primary = store.startStore().primary();
      String startTime = store.queryPrimary("SELECT pg_postmaster_start_time()");
      ProcessHandle patroni = store.findPatroni(primary).get(0);
      ProcessHandle mainProcess = patroni.parent().orElseThrow();
      patroni.destroyForcibly();
      TestFleet.waitUntil(
          "Patroni runs again",
          () -> store.findPatroni(primary).stream().anyMatch(process -> !process.equals(patroni)));
      assertThat(store.findPatroni(primary).get(0).parent()).contains(mainProcess);
      store.commitAndAudit();
      assertThat(store.queryPrimary("SELECT pg_postmaster_start_time()")).isEqualTo(startTime);
    }
  }

  @Test
  void failsCampaignWhoseLedgerIsRestoredUnderCoordinator() throws Exception {
    try (TestStore store = new TestStore(directory, 1);
        TestFleet fleet = new TestFleet(directory)) {
      store.startMembers(0);
      store.waitUntilReady();
      store.runShell("mkdir -p fleet/config/coordinator");
      Files.writeString(
          directory.resolve("fleet/config/coordinator/database.url"), store.readUrl());
      // With database.url in place, this kind of fleet starts no store of its own.
      fleet.startFleet("sqlite", 1, 1);
      // A run with a snapshot of gigabytes would make the wait for progress a test of speed.
      Process check = fleet.startCampaign("runs: 100000\ntraffic: {large_size_percent: 0}");
      fleet.waitForProgress();
      store.copyMember(0);
      fleet.waitForProgress();
      store.killMembers(0);
      store.runShell("rm -rf store-0 && mv old store-0");
      store.startMembers(0);
      TestFleet.waitUntil("the campaign ends", () -> !check.isAlive());
      assertThat(check.exitValue()).isEqualTo(ExitStatus.UNDECIDED);
      assertThat(fleet.readLog("check")).contains("the ledger was restored from an older copy");
    }
  }
}
