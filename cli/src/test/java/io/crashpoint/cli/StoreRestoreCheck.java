package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.database.LedgerException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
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

  private record Roles(int primary, int synchronous, int asynchronous) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private final List<String> acknowledgedHashes = new ArrayList<>();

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
      Roles roles = startStore(store);
      int restored = role.equals("primary") ? roles.primary() : roles.synchronous();
      store.copyMember(restored);
      store.killMembers(roles.asynchronous());
      commitArtifacts(store);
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
      commitAndAudit(store);
    }
  }

  @Test
  void recoversFromRestartOfAllAndStartsWithTwoOnlyByForce() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      startStore(store);
      store.killMembers(0, 1, 2);
      store.startMembers(0, 1, 2);
      store.waitUntilReady();
      commitAndAudit(store);

      Roles roles = findRoles(store);
      store.killMembers(0, 1, 2);
      store.runShell("truncate -s 0 patroni-?.log");
      store.startMembers(roles.synchronous(), roles.asynchronous());
      for (int index : List.of(roles.synchronous(), roles.asynchronous())) {
        Path log = directory.resolve("patroni-" + index + ".log");
        TestFleet.waitUntil(
            "member " + index + " waits for the old primary",
            () -> Files.readString(log).contains("waits for member" + roles.primary() + ","));
      }
      assertThat(store.queryPrimary("SELECT 'a primary'")).isEmpty();
      store.runShell(TestStore.locateScript("force-store-start") + " config/store");
      commitAndAudit(store);
    }
  }

  @Test
  void restartsPatroniWithoutEndingMainProcessOrPostgres() throws Exception {
    try (TestStore store = new TestStore(directory, 3)) {
      int primary = startStore(store).primary();
      String startTime = store.queryPrimary("SELECT pg_postmaster_start_time()");
      ProcessHandle patroni = findPatroni(store, primary).get(0);
      ProcessHandle mainProcess = patroni.parent().orElseThrow();
      patroni.destroyForcibly();
      TestFleet.waitUntil(
          "Patroni runs again",
          () -> findPatroni(store, primary).stream().anyMatch(process -> !process.equals(patroni)));
      assertThat(findPatroni(store, primary).get(0).parent()).contains(mainProcess);
      commitAndAudit(store);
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
      Process check = fleet.startCampaign(100_000);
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

  private Roles startStore(TestStore store) throws Exception {
    store.startMembers(0, 1, 2);
    store.waitUntilReady();
    commitArtifacts(store);
    return findRoles(store);
  }

  private static Roles findRoles(TestStore store) {
    List<Integer> standbys =
        store
            .queryPrimary(
                "SELECT substr(application_name, 7) FROM pg_stat_replication ORDER BY sync_state DESC")
            .lines()
            .map(Integer::valueOf)
            .toList();
    return new Roles(3 - standbys.get(0) - standbys.get(1), standbys.get(0), standbys.get(1));
  }

  private static List<ProcessHandle> findPatroni(TestStore store, int index) {
    return store.listProcesses(index).stream()
        .filter(process -> process.info().commandLine().orElse("").endsWith("/patroni.yaml"))
        .toList();
  }

  private void commitArtifacts(TestStore store) throws Exception {
    int expectedCount = acknowledgedHashes.size() + 100;
    TestFleet.waitUntil(
        "the store acknowledges commits",
        () -> {
          try (Ledger ledger = Ledger.openUrl(store.readUrl())) {
            while (acknowledgedHashes.size() < expectedCount) {
              acknowledgedHashes.add(
                  ledger
                      .artifacts()
                      .saveArtifact(UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8)));
            }
            return true;
          } catch (LedgerException unavailable) {
            return false;
          }
        });
  }

  private void commitAndAudit(TestStore store) throws Exception {
    commitArtifacts(store);
    assertThat(store.queryPrimary("SELECT hash FROM artifact").lines())
        .containsAll(acknowledgedHashes);
  }
}
