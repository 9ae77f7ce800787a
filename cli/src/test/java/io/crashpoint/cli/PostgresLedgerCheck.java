package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.LedgerImport;
import io.crashpoint.ledger.TeamTable;
import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.LedgerException;
import io.crashpoint.ledger.database.NotDurableException;
import io.crashpoint.ledger.message.TeamToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger on one PostgreSQL server. It needs the packages that .ci/fleet installs. */
@Execution(ExecutionMode.CONCURRENT)
final class PostgresLedgerCheck {
  private static final byte[] CONTENT = {1};

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestPostgres store;
  private Ledger ledger;

  @BeforeEach
  void startStore() throws Exception {
    store = new TestPostgres(directory);
    store.runQuery("ALTER DATABASE crashpoint SET client_min_messages = error");
    openLedger();
  }

  @AfterEach
  void stopStore() throws Exception {
    store.close();
    ledger.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"synchronous_commit", "fsync", "full_page_writes"})
  void refusesSettingThatReloadTurnsOff(String name) throws Exception {
    reloadSetting(name, "off");
    assertThatThrownBy(() -> ledger.artifacts().saveArtifact(CONTENT))
        .isInstanceOfAny(LedgerException.class, NotDurableException.class);
    assertThatThrownBy(() -> ledger.artifacts().saveArtifact(CONTENT))
        .hasMessageContaining(name + " is 'off'");
  }

  @Test
  void countsChangedRowsIfUrlEnablesBatchRewriting() throws Exception {
    try (Ledger rewriting = Ledger.openUrl(store.getUrl() + "&reWriteBatchedInserts=true")) {
      int[] changedCounts =
          rewriting
              .database()
              .runTransaction(
                  transaction ->
                      transaction.executeBatch(
                          "INSERT INTO clock VALUES (?, 0, 0) ON CONFLICT DO NOTHING",
                          List.of(new Object[] {"build"}, new Object[] {"build"})));
      assertThat(changedCounts).containsExactly(1, 0);
    }
  }

  @Test
  void failsCommitWhoseWaitForStandbyIsCancelled() throws Exception {
    Future<?> commit = startUnreplicatedCommit();
    store.runQuery(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
    assertThatThrownBy(commit::get)
        .hasMessageContaining("canceling wait for synchronous replication");
  }

  @Test
  void failsCommitWhoseWaitForStandbyIsEndedByReload() throws Exception {
    Future<?> commit = startUnreplicatedCommit();
    reloadSetting("synchronous_standby_names", "");
    assertThatThrownBy(commit::get).hasMessageContaining("has reloaded its configuration");
  }

  /** A former primary has no standby either, and its rows are stale. */
  @Test
  void opensNoSessionOnServerThatCannotCommit() throws Exception {
    removeStandby();
    for (int attempt = 0; attempt < 7; attempt++) {
      assertThatThrownBy(() -> ledger.artifacts().saveArtifact(CONTENT))
          .isInstanceOf(LedgerException.class);
    }
    assertThatThrownBy(() -> ledger.artifacts().findArtifact(""))
        .isInstanceOf(LedgerException.class);
    assertThat(
            store.runQuery("SELECT pid FROM pg_stat_activity WHERE usename = 'crashpoint'").lines())
        .hasSizeLessThan(6);
  }

  @Test
  void abortsSilentSessionOnlyOnceItBlocksAnother() throws Exception {
    try (Connection transferring =
            DriverManager.getConnection(store.getUrl() + "&ApplicationName=crashpoint");
        Connection blocking =
            DriverManager.getConnection(store.getUrl() + "&ApplicationName=other")) {
      transferring.createStatement().execute("BEGIN");
      blocking.createStatement().execute("BEGIN; " + ledger.database().getLockQuery());
      Future<?> waiter =
          startCall(() -> ledger.database().runLockedTransaction(transaction -> true));
      TestFleet.waitUntil(
          "the blocked transaction ends",
          () -> {
            ledger.database().abortStalledTransactions();
            return waiter.isDone();
          });
      assertThat(waiter.get()).isEqualTo(true);
      assertThat(transferring.isValid(0)).isTrue();
    }
  }

  @Test
  void connectsWhileCoordinatorIsPausedInItsProbe() throws Exception {
    ledger.close();
    try (TestFleet fleet = new TestFleet(directory);
        Connection holder = DriverManager.getConnection(store.getUrl())) {
      holder.createStatement().execute("SELECT pg_advisory_lock(hashtext('crashpoint probe'))");
      Process coordinator =
          fleet.startCommand(
              "coordinator", "coordinator", "--database", store.getUrl(), "--port", "0");
      TestFleet.waitUntil(
          "the coordinator's probe waits for the lock",
          () ->
              holder
                  .createStatement()
                  .executeQuery("SELECT FROM pg_locks WHERE NOT granted")
                  .next());
      TestFleet.sendSignal("STOP", TestFleet.listTree(coordinator.toHandle()));
      holder.createStatement().execute("SELECT pg_advisory_unlock_all()");

      openLedger();
      assertThat(ledger.artifacts().findArtifact(ledger.artifacts().saveArtifact(CONTENT)))
          .isPresent();
    }
  }

  @Test
  void failsLargeWriteToSilentServer() throws Exception {
    Future<?> write =
        startCall(
            () ->
                ledger
                    .database()
                    .runTransaction(
                        transaction -> {
                          int pid =
                              transaction
                                  .queryFirst("SELECT pg_backend_pid()", row -> row.getInt(1))
                                  .orElseThrow();
                          store.runShell("kill -STOP " + pid);
                          return transaction.executeUpdate(
                              "SELECT length(?)", (Object) new byte[64 << 20]);
                        }));
    assertThatThrownBy(() -> write.get(2, TimeUnit.MINUTES))
        .hasCauseInstanceOf(LedgerException.class);
  }

  /** Runs the commands of docs/fleet-deployment.md. */
  @Test
  void restoresDump() throws Exception {
    String hash = ledger.artifacts().saveArtifact(CONTENT);
    String assignment =
        "URL='"
            + store.getUrl().substring("jdbc:".length())
            + "&target_session_attrs=read-write'; ";
    store.runShell(assignment + readDocumentedCommand("pg_dump"));
    String laterHash = ledger.artifacts().saveArtifact(new byte[] {2});
    store.runShell(assignment + "psql -c 'CREATE TABLE later_migration (id INTEGER)' $URL");
    store.runShell(assignment + readDocumentedCommand("pg_restore"));
    assertThat(store.runQuery("SELECT to_regclass('later_migration') IS NULL")).isEqualTo("t");
    try (Ledger restored = Ledger.openUrl(store.getUrl())) {
      assertThat(restored.artifacts().findArtifact(hash)).isPresent();
      assertThat(restored.artifacts().findArtifact(laterHash)).isEmpty();
    }
  }

  @Test
  void keepsTokensIfUrlEnablesSavepoints() throws Exception {
    try (Ledger saving = Ledger.openUrl(store.getUrl() + "&autosave=always")) {
      saving.teams().createToken(new TeamToken.Request(TeamTable.computeHash("a"), "team", false));
      saving.migrateSchema();
      assertThat(saving.teams().listTokens()).singleElement().matches(token -> !token.revoked());
    }
  }

  @Test
  void restoreOfDumpRevivesNoToken() throws Exception {
    String assignment = "URL='" + store.getUrl().substring("jdbc:".length()) + "'; ";
    TeamToken token =
        ledger
            .teams()
            .createToken(new TeamToken.Request(TeamTable.computeHash("a"), "team", false));
    store.runShell(assignment + readDocumentedCommand("pg_dump"));
    store.runQuery("VACUUM (FULL, FREEZE)");
    ledger.migrateSchema();
    assertThat(ledger.teams().listTokens()).noneMatch(TeamToken::revoked);
    ledger.teams().revokeToken(token.getId());

    store.runShell(assignment + readDocumentedCommand("pg_restore"));

    try (Database imported = Database.openUrl(Ledger.createSqliteUrl(directory))) {
      LedgerImport.copyLedger(store.getUrl(), imported, directory);
      assertThat(Ledger.wrapDatabase(imported).teams().listTokens())
          .singleElement()
          .matches(TeamToken::revoked);
    }
    try (Ledger restored = Ledger.openUrl(store.getUrl())) {
      assertThat(restored.teams().listTokens()).singleElement().matches(TeamToken::revoked);
      String newHash = TeamTable.computeHash("b");
      restored.teams().createToken(new TeamToken.Request(newHash, "team", false));
      restored.migrateSchema();
      assertThat(restored.teams().findToken(newHash).orElseThrow().revoked()).isFalse();
    }
  }

  @Test
  void importsIntoReplicatedFleet() throws Exception {
    byte[] jar = new byte[1 << 20];
    new Random(1).nextBytes(jar);
    List<String> hashes =
        List.of(ledger.artifacts().saveArtifact(CONTENT), ledger.artifacts().saveArtifact(jar));
    try (TestFleet fleet = new TestFleet(directory)) {
      fleet.startFleet("replicated", 3, 0, "--from", store.getUrl());
      assertThat(fleet.getClient().fetchArtifact(hashes.get(0))).isEqualTo(CONTENT);
      assertThat(fleet.getClient().fetchArtifact(hashes.get(1))).isEqualTo(jar);
    }
  }

  /** Returns the manual's first code span or code block that starts with {@code program}. */
  private static String readDocumentedCommand(String program) throws IOException {
    String manual = Files.readString(Launcher.ROOT.resolve("docs/fleet-deployment.md"));
    int startIndex = manual.indexOf(program + " --");
    return manual.substring(startIndex, manual.indexOf('`', startIndex));
  }

  /** Retries as a coordinator does: a cold JVM can be too slow for its first connection. */
  private void openLedger() throws Exception {
    TestFleet.waitUntil(
        "the ledger opens",
        () -> {
          try {
            ledger = Ledger.openUrl(store.getUrl());
            return true;
          } catch (LedgerException unavailable) {
            return false;
          }
        });
  }

  /** Reopens the ledger while the server has a synchronous standby, and then ends that standby. */
  private void removeStandby() throws Exception {
    store.runQuery("CREATE ROLE replicator LOGIN REPLICATION PASSWORD 'test'");
    reloadSetting("synchronous_standby_names", "pg_receivewal");
    String url = store.getUrl().substring("jdbc:".length()) + "&user=replicator&password=test";
    Process standby =
        new ProcessBuilder("pg_receivewal", "--synchronous", "-D", directory.toString(), "-d", url)
            .start();
    try {
      ledger.close();
      openLedger();
    } finally {
      standby.destroyForcibly().waitFor();
    }
  }

  private Future<?> startUnreplicatedCommit() throws Exception {
    removeStandby();
    Future<?> commit = startCall(() -> ledger.artifacts().saveArtifact(CONTENT));
    TestFleet.waitUntil(
        "the commit waits",
        () ->
            !store
                .runQuery(
                    "SELECT 1 FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE wait_event = 'SyncRep' AND relation = 'artifact'::regclass")
                .isEmpty());
    return commit;
  }

  private void reloadSetting(String name, String value) throws Exception {
    store.runQuery("ALTER SYSTEM SET " + name + " = '" + value + "'");
    store.runQuery("SELECT pg_reload_conf()");
    TestFleet.waitUntil(
        "the reload ends",
        () ->
            store.runQuery("SELECT current_setting('" + name + "') = '" + value + "'").equals("t"));
  }

  private static Future<?> startCall(Callable<?> call) {
    FutureTask<?> task = new FutureTask<>(call);
    new Thread(task).start();
    return task;
  }

  @Test
  void leavesNoSessionWaitingForLongLock() throws Exception {
    try (Connection holder = DriverManager.getConnection(store.getUrl())) {
      holder.createStatement().execute("SELECT pg_advisory_lock(hashtext('crashpoint'))");
      assertThatThrownBy(() -> ledger.database().runLockedTransaction(transaction -> true))
          .isInstanceOf(LedgerException.class);
      assertThat(
              holder
                  .createStatement()
                  .executeQuery("SELECT FROM pg_locks WHERE NOT granted")
                  .next())
          .isFalse();
    }
  }

  @Test
  void connectsAndDumpsWithPasswordThatIsEncodedAsDocumented() throws Exception {
    String password = "q3V+8x k/Zw==%&";
    store.runQuery("CREATE ROLE encoded LOGIN SUPERUSER PASSWORD '" + password + "'");
    assertThat(Launcher.ROOT.resolve("docs/fleet-deployment.md"))
        .content()
        .contains("Percent-encode every character other than letters and digits in the password");
    String url =
        store.getUrl().replaceFirst("\\?.*", "?user=encoded&password=")
            + Pattern.compile("\\P{Alnum}")
                .matcher(password)
                .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0)));
    DriverManager.getConnection(url).close();
    store.runShell(
        "URL='" + url.substring("jdbc:".length()) + "'; " + readDocumentedCommand("pg_dump"));
  }
}
