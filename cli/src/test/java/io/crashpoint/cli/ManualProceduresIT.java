package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.FreePorts;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.TeamTable;
import io.crashpoint.ledger.message.TeamToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/fleet-deployment.md and of the systemd units, on loopback. */
final class ManualProceduresIT {
  private static final String MANUAL = "docs/fleet-deployment.md";

  @TempDir private Path directory;
  private final List<Process> coordinators = new ArrayList<>();
  private String hosts = "";
  private String urls = "";

  @AfterEach
  void stopCoordinators() throws InterruptedException {
    coordinators.forEach(Process::destroy);
    for (Process coordinator : coordinators) {
      coordinator.waitFor();
    }
    coordinators.clear();
  }

  /** Returns the first group of {@code regex} in the checkout's {@code file}. */
  private static String findText(String file, String regex) throws IOException {
    Matcher matcher =
        Pattern.compile(regex, Pattern.MULTILINE)
            .matcher(Files.readString(Launcher.ROOT.resolve(file)));
    assertThat(matcher.find()).as("%s matches %s", file, regex).isTrue();
    return matcher.group(1);
  }

  /** Returns the manual's first command that starts with {@code prefix}, for this test's hosts. */
  private String readCommand(String prefix) throws IOException {
    return findText(MANUAL, "^ *(" + Pattern.quote(prefix) + "[^#\\n]*)")
        .replaceAll("coordinator0,coordinator1,coordinator2|HOST,HOST,HOST", hosts)
        .replaceAll("URL(,URL)*", urls);
  }

  private ProcessBuilder createShell(String script) {
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-ec", script)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder
        .environment()
        .merge(
            "PATH",
            Launcher.ROOT.resolve("cli/src/main/bin") + ":",
            (path, prefix) -> prefix + path);
    builder.environment().put("CRASHPOINT_HOME", System.getProperty("crashpoint.home"));
    builder.environment().put("JAVA_OPTS", "-Xmx600m -XX:TieredStopAtLevel=1");
    return builder;
  }

  private String runShell(int expectedStatus, String script) throws Exception {
    Path log = directory.resolve("shell.log");
    int status = createShell(script).redirectOutput(log.toFile()).start().waitFor();
    assertThat(status).as("%s\n%s", script, Files.readString(log)).isEqualTo(expectedStatus);
    return Files.readString(log);
  }

  private String runAsSubmitter(int expectedStatus, String script) throws Exception {
    return runShell(expectedStatus, readCommand("export $(cat") + "\n" + script);
  }

  /** Distributes the directories as the manual's table does, and starts each unit's command. */
  private void startReplicas() throws Exception {
    String command =
        findText("deploy/systemd/crashpoint-replica@.service", "^ExecStart=\\S*/bin/(.*)");
    for (int index = 0; index < 3; index++) {
      Path machine = Files.createTempDirectory(directory, "machine");
      runShell(
          0,
          "mkdir -p %1$s/etc/crashpoint %1$s/var/lib/crashpoint; cp -a setup/coordinator %1$s/etc/crashpoint; mv setup/replica-%2$s %1$s/var/lib/crashpoint/replica"
              .formatted(machine.getFileName(), index));
      coordinators.add(
          createShell(
                  "exec "
                      + command
                          .replace(" /", " " + machine.getFileName() + "/")
                          .replace("%i", "" + index)
                          .replace("0.0.0.0", "127.0.0.1"))
              .redirectOutput(machine.resolve("log").toFile())
              .start());
    }
  }

  @Test
  void deploysBacksUpAndRestoresReplicatedFleet() throws Exception {
    List<Integer> ports = FreePorts.reservePorts(6);
    hosts =
        IntStream.range(0, 3)
            .mapToObj(index -> "127.0.0.1:" + ports.get(index) + ":" + ports.get(3 + index))
            .collect(Collectors.joining(","));
    urls =
        ports.stream()
            .limit(3)
            .map(port -> "https://127.0.0.1:" + port)
            .collect(Collectors.joining(","));
    runShell(0, readCommand("crashpoint fleet init --data setup coordinator0"));
    startReplicas();
    runAsSubmitter(
        0, readCommand("crashpoint fleet token create").strip() + " >team.token 2>/dev/null");
    String listAsTeam =
        "CRASHPOINT_TOKEN=$(cat team.token) crashpoint fleet list --coordinator " + urls;
    runAsSubmitter(0, listAsTeam + "\n" + readCommand("crashpoint fleet backup"));
    stopCoordinators();

    String restore = readCommand("crashpoint fleet init --data setup --from");
    runShell(0, "mv setup/coordinator moved");
    assertThat(runShell(2, restore)).contains("worker.token is missing");
    runShell(0, "cp -a moved/. setup/coordinator");
    assertThat(runShell(0, restore)).contains("revoked the teams' tokens");
    startReplicas();
    runAsSubmitter(0, readCommand("crashpoint fleet team payments"));
    assertThat(runAsSubmitter(2, listAsTeam)).contains("revoked");
  }

  /** Releases up to 0.3.0 leave the files of an open connection behind. */
  @Test
  void copiesSqliteLedgerWithWriteAheadLogAndRevokesItsTokens() throws Exception {
    String tokenHash = TeamTable.computeHash("token");
    Path copy = Files.createDirectory(directory.resolve("copy"));
    String url = Ledger.createSqliteUrl(directory);
    try (Ledger ledger = Ledger.openUrl(url)) {
      ledger.teams().createToken(new TeamToken.Request(tokenHash, "payments", false));
    }
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = WAL");
      statement.execute(findText(MANUAL, "^sqlite3 ledger.db '(.*)'"));
      runShell(
          0,
          "mkdir partial; cp ledger.db partial; cp "
              + findText(MANUAL, "stop the coordinator, and copy `(.*?)`")
              + " copy");
    }
    assertThat(runShell(2, "crashpoint fleet init --data setup --from partial/ledger.db a,b,c"))
        .contains("ledger.db-wal does not exist");
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(copy))) {
      assertThat(ledger.teams().findToken(tokenHash).orElseThrow().revoked()).isTrue();
    }
  }

  /** ProtectSystem=strict makes every other path read-only. */
  @Test
  void letsCoordinatorUnitWriteItsLedger() throws IOException {
    String unit = "deploy/systemd/crashpoint-coordinator.service";
    assertThat(findText(unit, "^ReadWritePaths=(.*)")).isEqualTo(findText(unit, "--data (\\S+)"));
  }
}
