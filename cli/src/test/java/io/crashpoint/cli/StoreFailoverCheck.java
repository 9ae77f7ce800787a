package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.cli.TestStore.Roles;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Fails the primary or a standby without ending it. It needs the packages that .ci/fleet installs.
 */
@Execution(ExecutionMode.CONCURRENT)
final class StoreFailoverCheck {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void resumedPrimaryDoesNotTakeFreeLock() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = store.startStore();
      List<ProcessHandle> paused = store.pauseMembers(roles.primary());
      store.commitArtifacts();
      int successor = findPrimary(store);
      store.runShell("truncate -s 0 patroni-?.log");
      // Patroni stops its server and releases the lock, and its unit then starts both again.
      store.findPatroni(successor).forEach(ProcessHandle::destroy);
      store.waitForLog(successor, "waits for member" + roles.primary() + ",");

      // Patroni would demote its server if its first request went to an etcd that has no quorum
      // yet.
      TestFleet.sendSignal("CONT", paused.stream().filter(StoreFailoverCheck::isEtcd).toList());
      Thread.sleep(4_000);
      TestFleet.sendSignal("CONT", paused);
      store.commitAndAudit();
      store.waitUntilReady();
      store.commitAndAudit();
    }
  }

  /** A read-only directory refuses new files, as a full disk does. */
  @Test
  void replacesPrimaryThatCannotWrite() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int primary = store.startStore().primary();
      store.runShell("chmod a-w store-" + primary + "/postgres/base/*");
      assertThat(store.isReady()).isFalse();
      TestFleet.waitUntil(
          "a standby takes over", () -> !List.of(-1, primary).contains(findPrimary(store)));
      store.commitAndAudit();
    }
  }

  @Test
  void replacesSynchronousStandbyWithoutWritingConfiguration() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      Roles roles = store.startStore();
      store.runShell("chmod a-w store-" + roles.primary() + "/postgres/postgresql.conf");
      store.killMembers(roles.synchronous());
      store.commitAndAudit();
      assertThat(store.queryPrimary("SELECT application_name, sync_state FROM pg_stat_replication"))
          .isEqualTo("member" + roles.asynchronous() + "|sync");
    }
  }

  @Test
  void isNotReadyWithoutOneEtcdMember() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int standby = store.startStore().asynchronous();
      TestFleet.sendSignal(
          "STOP",
          store.listProcesses(standby).stream().filter(StoreFailoverCheck::isEtcd).toList());
      assertThat(store.isReady()).isFalse();
    }
  }

  @Test
  void electsPrimaryAfterMonitorsAreKilled() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int primary = store.startStore().primary();
      for (int index = 0; index < 3; index++) {
        List<ProcessHandle> monitors =
            store.listProcesses(index).stream()
                .filter(
                    process -> process.info().commandLine().orElse("").contains("/monitor-member"))
                .toList();
        assertThat(monitors).isNotEmpty();
        monitors.forEach(ProcessHandle::destroyForcibly);
      }
      store.killMembers(primary);
      store.commitAndAudit();
    }
  }

  @Test
  void electsNobodyWhilePromotionIsPaused() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int primary = store.startStore().primary();
      int winner = pauseNextPromotion(store, primary);
      store.startMembers(primary);
      store.waitForLog(primary, "waits for member" + winner + ",");
      assertThat(findPrimary(store)).isEqualTo(-1);
      TestFleet.sendSignal("CONT", store.findPatroni(winner));
      store.waitUntilReady();
      store.commitAndAudit();
    }
  }

  @Test
  void keepsFormerPrimaryLogUntilThirdMemberHasIt() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int primary = store.startStore().primary();
      // A record that reaches no standby makes the logs diverge.
      store.runShell(
          "kill -STOP "
              + store.queryPrimary("SELECT string_agg(pid::text, ' ') FROM pg_stat_replication"));
      store.queryPrimary("SET synchronous_commit = local; CREATE TABLE diverged ()");
      int winner = pauseNextPromotion(store, primary);
      int third = 3 - primary - winner;
      List<ProcessHandle> paused =
          store.listProcesses(third).stream().filter(process -> !isEtcd(process)).toList();
      TestFleet.sendSignal("STOP", paused);
      TestFleet.sendSignal("CONT", store.findPatroni(winner));
      store.startMembers(primary);
      store.waitForLog(primary, "the rewind waits");
      TestFleet.sendSignal("CONT", paused);
      store.waitUntilReady();
      store.commitAndAudit();
    }
  }

  /**
   * Kills {@code primary}, and returns the winner, whose Patroni is paused after check-promotion.
   */
  private int pauseNextPromotion(TestStore store, int primary) throws Exception {
    store.runShell(
        """
        install -d -m 777 hook
        for script in store-?/run-patroni/check-promotion; do
          echo "if mkdir $PWD/hook/once; then kill -STOP \\$PPID; mkdir $PWD/hook/once/\\$2; fi" >>$script
        done
        """);
    store.killMembers(primary);
    File once = directory.resolve("hook/once").toFile();
    TestFleet.waitUntil("a standby wins", () -> once.exists() && once.list().length == 1);
    return Integer.parseInt(once.list()[0]);
  }

  private static boolean isEtcd(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains("/run-etcd");
  }

  /** Returns -1 if the store has no primary. */
  private static int findPrimary(TestStore store) {
    String index =
        store.queryPrimary(
            "SELECT substring(current_setting('data_directory') FROM 'store-(.)/postgres$')");
    return index.isEmpty() ? -1 : Integer.parseInt(index);
  }
}
