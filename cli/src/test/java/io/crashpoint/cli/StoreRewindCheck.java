package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.cli.TestStore.Roles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Restarts a former primary whose log diverges. It needs the packages that .ci/fleet installs. */
@Execution(ExecutionMode.CONCURRENT)
final class StoreRewindCheck {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void keepsRewoundDirectoryWhilePrimaryHasItsLog() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int formerPrimary = replacePrimary(store).primary();
      // An earlier pg_rewind was interrupted before its first write.
      store.runShell(
          "%s store-%d/postgres --before-rewind"
              .formatted(TestStore.locateScript("check-data-directory"), formerPrimary));
      store.startMembers(formerPrimary);
      store.waitForLog(formerPrimary, "pg_rewind exit code=0");
      store.waitUntilReady();
      Path memberDirectory = directory.resolve("store-" + formerPrimary);
      TestFleet.waitUntil(
          "the rewind is complete",
          () -> Files.notExists(memberDirectory.resolve("postgres/crashpoint.rewound")));
      assertThat(memberDirectory.resolve("postgres.damaged")).doesNotExist();
      assertThat(directory.resolve("patroni-" + formerPrimary + ".log"))
          .content()
          .containsPattern("running pg_rewind from .* keepalives_idle=10 ");
      store.commitAndAudit();
    }
  }

  @Test
  void clonesRewoundMemberWhoseLogWasRemoved() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int formerPrimary = replacePrimary(store).primary();
      removeCurrentSegment(store);
      store.startMembers(formerPrimary);
      store.waitForLog(formerPrimary, "pg_rewind exit code=0");
      store.waitUntilReady();
      store.commitAndAudit();
    }
  }

  @Test
  void electsPrimaryIfAllMembersStopRightAfterRewind() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = replacePrimary(store);
      removeCurrentSegment(store);
      store.runShell(
          """
          source %s
          load_store config/store
          cd store-%d
          PGPASSWORD=$superuser_password HOME=$PWD "${run_prefix[@]}" $postgres_bin/pg_rewind -D postgres \\
            --source-server "postgresql://postgres@$(list_addresses 2)/postgres?target_session_attrs=read-write"
          """
              .formatted(TestStore.locateScript("common.sh"), roles.primary()));
      store.killMembers(roles.synchronous(), roles.asynchronous());
      store.startMembers(0, 1, 2);
      store.waitUntilReady();
      store.commitAndAudit();
    }
  }

  @Test
  void electsPrimaryIfAllMembersStopDuringRewind() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = replacePrimary(store);
      // pg_rewind truncates its target files in name order, and blocks when it opens the FIFO.
      store.runShell(
          "touch store-{%d,%d}/postgres/pg_xact_barrier; mkfifo -m 666 store-%d/postgres/pg_xact_barrier"
              .formatted(roles.synchronous(), roles.asynchronous(), roles.primary()));
      Path memberDirectory = directory.resolve("store-" + roles.primary());
      store.startMembers(roles.primary());
      TestFleet.waitUntil(
          "pg_rewind has truncated pg_xact/0000",
          () -> memberDirectory.resolve("postgres/pg_xact/0000").toFile().length() == 0);
      store.killMembers(0, 1, 2);
      Files.delete(memberDirectory.resolve("postgres/pg_xact_barrier"));
      store.startMembers(0, 1, 2);
      store.commitAndAudit();
      assertThat(memberDirectory.resolve("postgres.damaged/pg_xact/0000")).isEmptyFile();
    }
  }

  /** run-patroni may discard such a member, so it must hold no commit's second copy. */
  @Test
  void streamsAsynchronouslyUntilRewindIsComplete() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int formerPrimary = replacePrimary(store).primary();
      store.queryPrimary("ALTER SYSTEM SET log_connections = on");
      store.queryPrimary("SELECT pg_reload_conf()");
      store.startMembers(formerPrimary);
      store.waitForLog(formerPrimary, "pg_rewind exit code=0");
      store.waitUntilReady();
      // Patroni may start the diverged server before the rewind. Each line begins with its time.
      String startLine =
          Files.readAllLines(directory.resolve("patroni-" + formerPrimary + ".log")).stream()
              .dropWhile(line -> !line.contains("pg_rewind exit code=0"))
              .filter(line -> line.contains("starting PostgreSQL"))
              .findFirst()
              .orElseThrow();
      String firstName =
          Pattern.compile(".*user=replicator application_name=(\\S*member" + formerPrimary + ")")
              .matcher(
                  Files.readString(
                      directory.resolve("patroni-" + store.findRoles().primary() + ".log")))
              .results()
              .filter(connection -> connection.group().compareTo(startLine) > 0)
              .findFirst()
              .orElseThrow()
              .group(1);
      assertThat(store.queryPrimary("SHOW synchronous_standby_names").split(","))
          .contains("member" + formerPrimary)
          .doesNotContain(firstName);
    }
  }

  @Test
  void keepsDirectorySuspectAfterRewind() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int formerPrimary = replacePrimary(store).primary();
      TestFleet.waitUntil(
          "the primary allows a rewind",
          () ->
              store.queryPrimary("SELECT pg_read_file('crashpoint.state')").endsWith("replicated"));
      int standby =
          Integer.parseInt(
              store.queryPrimary("SELECT substr(application_name, 7) FROM pg_stat_replication"));
      // Without this standby, run-patroni cannot discard the suspect directory at its start.
      List<ProcessHandle> paused =
          store.listProcesses(standby).stream()
              .filter(process -> !process.info().commandLine().orElse("").contains("/run-etcd"))
              .toList();
      TestFleet.sendSignal("STOP", paused);
      Path memberDirectory = directory.resolve("store-" + formerPrimary);
      Path marker = Files.createFile(memberDirectory.resolve("postgres/crashpoint.suspect"));
      Files.setOwner(marker, Files.getOwner(memberDirectory));
      store.startMembers(formerPrimary);
      store.waitForLog(formerPrimary, "pg_rewind exit code=0");
      store.commitAndAudit();
      assertThat(marker).exists();
      TestFleet.sendSignal("CONT", paused);
      store.waitUntilReady();
      assertThat(memberDirectory.resolve("postgres.damaged")).exists();
      store.commitAndAudit();
    }
  }

  @Test
  void rewindsOneOfTwoDivergedMembers() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = killStoreAfterFailover(store);
      store.runShell(
          TestStore.formatSnapshotCommand("store-" + roles.primary(), "old")
              + " && rm -r store-%1$d/postgres && mv old/postgres store-%1$d"
                  .formatted(roles.asynchronous()));
      store.startMembers(0, 1, 2);
      store.waitForLog(roles.primary(), "the rewind waits");
      store.waitForLog(roles.asynchronous(), "the rewind waits");
      ExpectedFailure.expectFailure(
          "two-diverged-members-deadlock",
          "the rewind waits",
          () ->
              store.runShell(
                  formatRewindCheck(roles.primary())
                      + " || "
                      + formatRewindCheck(roles.asynchronous())));
    }
  }

  @Test
  void rewindsOrFreesSpaceForClone() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = killStoreAfterFailover(store);
      Path memberDirectory = directory.resolve("store-" + roles.asynchronous());
      Files.delete(memberDirectory.resolve("postgres/global/pg_control"));
      // A regular file at this path makes each clone fail, as on a full disk.
      Files.createFile(memberDirectory.resolve("postgres.new"));
      new Launcher(directory).writeFile("bin/df", "#!/bin/sh\necho Avail; echo 0\n");
      store.runShell("chmod 755 bin bin/df");
      store.startMembers(0, 1, 2);
      store.waitForLog(roles.primary(), "the rewind waits");
      store.waitForLog(roles.asynchronous(), "postgres.new\": Not a directory");
      ExpectedFailure.expectFailure(
          "full-disk-clone-and-rewind-deadlock",
          "the rewind waits",
          () ->
              store.runShell(
                  "%s || test ! -e %s/postgres.damaged"
                      .formatted(formatRewindCheck(roles.primary()), memberDirectory)));
    }
  }

  private static String formatRewindCheck(int index) {
    return "(cd store-%d && bash %s ../config/store)"
        .formatted(index, TestStore.locateScript("check-rewind"));
  }

  /**
   * Returns the roles before the failover. The new timeline ends in a later segment than the old
   * one.
   */
  private static Roles killStoreAfterFailover(TestStore store) throws Exception {
    Roles roles = replacePrimary(store);
    store.queryPrimary("SELECT pg_switch_wal()");
    store.commitArtifacts();
    store.killMembers(roles.synchronous(), roles.asynchronous());
    return roles;
  }

  /** Kills the primary with log that no standby has, and returns the roles before that. */
  private static Roles replacePrimary(TestStore store) throws Exception {
    Roles roles = store.startStore();
    store.runShell(
        "kill -STOP "
            + store.queryPrimary("SELECT string_agg(pid::text, ' ') FROM pg_stat_replication"));
    store.queryPrimary("SET synchronous_commit = local; CREATE TABLE unreplicated ()");
    store.killMembers(roles.primary());
    store.commitAndAudit();
    return roles;
  }

  /** Has the effect of writing more log than wal_keep_size. */
  private static void removeCurrentSegment(TestStore store) throws Exception {
    String query =
        "SELECT count(*) FROM pg_ls_waldir() WHERE name = '%s'"
            .formatted(store.queryPrimary("SELECT pg_walfile_name(pg_current_wal_lsn())"));
    assertThat(store.queryPrimary(query)).isEqualTo("1");
    store.queryPrimary("ALTER SYSTEM SET wal_keep_size = 0");
    store.queryPrimary("SELECT pg_reload_conf()");
    TestFleet.waitUntil(
        "Patroni has dropped the former primary's slot",
        () -> store.queryPrimary("SELECT bool_and(active) FROM pg_replication_slots").equals("t"));
    TestFleet.waitUntil(
        "the primary has removed the segment",
        () -> {
          store.queryPrimary("SELECT pg_switch_wal(); CHECKPOINT");
          return store.queryPrimary(query).equals("0");
        });
    store.queryPrimary("ALTER SYSTEM RESET wal_keep_size");
    store.queryPrimary("SELECT pg_reload_conf()");
  }
}
