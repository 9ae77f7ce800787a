package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.FreePorts;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.database.LedgerException;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** Store members on loopback, which a test starts and kills one by one. */
final class TestStore implements AutoCloseable {
  record Roles(int primary, int synchronous, int asynchronous) {}

  private final List<String> acknowledgedHashes = new ArrayList<>();
  private final Path directory;
  private final Launcher launcher;
  private final int memberCount;
  private final Map<Integer, List<Process>> restartLoops = new HashMap<>();

  /** Writes the configuration to config/. Member N keeps its data in store-N/. */
  TestStore(Path directory, int memberCount) throws IOException {
    this.directory =
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    this.memberCount = memberCount;
    launcher = new Launcher(directory, Map.of());
    List<String> ports =
        FreePorts.reservePorts(4 * memberCount).stream().map(String::valueOf).toList();
    List<String> addresses = new ArrayList<>();
    for (int index = 0; index < memberCount; index++) {
      addresses.add("127.0.0.1:" + String.join(":", ports.subList(4 * index, 4 * index + 4)));
    }
    runShell(locateScript("create-config") + " config " + String.join(",", addresses));
  }

  static String locateScript(String name) {
    return Launcher.ROOT.resolve("deploy").resolve(name).toString();
  }

  String readUrl() throws IOException {
    Path secrets = directory.resolve("config/coordinator");
    return Files.readString(secrets.resolve("database.url"))
        .strip()
        .replace("@DIRECTORY@", URLEncoder.encode(secrets.toString(), StandardCharsets.UTF_8));
  }

  /** Runs each member's scripts in a loop, as their systemd units do. */
  void startMembers(int... indexes) throws IOException {
    for (int index : indexes) {
      for (String role : memberCount == 1 ? List.of("postgres") : List.of("etcd", "patroni")) {
        ProcessBuilder builder =
            new ProcessBuilder(
                    "setpriv",
                    "--pdeathsig=KILL",
                    "bash",
                    "-c",
                    "while true; do \"$0\" config/store $1 store-$1; sleep 2; done",
                    locateScript("run-" + role),
                    Integer.toString(index))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(
                    ProcessBuilder.Redirect.appendTo(
                        directory.resolve(role + "-" + index + ".log").toFile()));
        builder
            .environment()
            .put("CRASHPOINT_SUPERVISOR_PID", Long.toString(ProcessHandle.current().pid()));
        // A test replaces a program by a stub in bin/.
        builder.environment().put("PATH", directory.resolve("bin") + ":" + System.getenv("PATH"));
        restartLoops.computeIfAbsent(index, key -> new ArrayList<>()).add(builder.start());
      }
    }
  }

  /** Freezes all the given members before it kills any, like one power loss. */
  void killMembers(int... indexes) throws Exception {
    List<ProcessHandle> processes = pauseMembers(indexes);
    processes.forEach(ProcessHandle::destroyForcibly);
    for (int index : indexes) {
      restartLoops.remove(index);
    }
    TestFleet.waitUntil(
        "the members have ended", () -> processes.stream().noneMatch(ProcessHandle::isAlive));
  }

  /** Stops the PostgreSQL of a member with SIGTERM to its script, and kills its etcd. */
  void stopMember(int index) throws Exception {
    List<Process> loops = restartLoops.get(index);
    Process loop = loops.get(loops.size() - 1);
    ProcessHandle script = loop.children().findFirst().orElseThrow();
    loop.destroyForcibly().waitFor();
    script.destroy();
    TestFleet.waitUntil("the script has ended", () -> script.info().command().isEmpty());
    killMembers(index);
  }

  /** Copies the directory of a running member to old/. */
  void copyMember(int index) throws Exception {
    List<ProcessHandle> processes = pauseMembers(index);
    runShell(formatSnapshotCommand("store-" + index, "old"));
    TestFleet.sendSignal("CONT", processes);
  }

  /** Like a volume snapshot, the copy is one that a member cannot tell from its original. */
  static String formatSnapshotCommand(String source, String destination) {
    return "rm -rf %2$s && cp -a %1$s %2$s && %3$s %2$s/postgres && rm -f %2$s/postgres/crashpoint.suspect"
        .formatted(source, destination, locateScript("check-data-directory"));
  }

  /** Repeats until no process is new, because a script may start one while it is being listed. */
  List<ProcessHandle> pauseMembers(int... indexes) throws Exception {
    List<ProcessHandle> paused = new ArrayList<>();
    while (true) {
      List<ProcessHandle> running = new ArrayList<>();
      for (int index : indexes) {
        running.addAll(listProcesses(index));
      }
      running.removeAll(paused);
      if (running.isEmpty()) {
        return paused;
      }
      TestFleet.sendSignal("STOP", running);
      paused.addAll(running);
    }
  }

  /** Patroni detaches PostgreSQL, so that is found by the data directory among its arguments. */
  List<ProcessHandle> listProcesses(int index) {
    String dataDirectory = directory.resolve("store-" + index + "/postgres").toString();
    return Stream.concat(
            restartLoops.get(index).stream().map(Process::toHandle),
            ProcessHandle.allProcesses()
                .filter(
                    process ->
                        process
                            .info()
                            .commandLine()
                            .orElse("")
                            .contains("/postgres -D " + dataDirectory)))
        .flatMap(root -> TestFleet.listTree(root).stream())
        .distinct()
        .toList();
  }

  Roles startStore() throws Exception {
    startMembers(0, 1, 2);
    waitUntilReady();
    commitArtifacts();
    return findRoles();
  }

  Roles findRoles() {
    List<Integer> standbys =
        queryPrimary(
                "SELECT substr(application_name, 7) FROM pg_stat_replication ORDER BY sync_state DESC")
            .lines()
            .map(Integer::valueOf)
            .toList();
    return new Roles(3 - standbys.get(0) - standbys.get(1), standbys.get(0), standbys.get(1));
  }

  void commitArtifacts() throws Exception {
    int expectedCount = acknowledgedHashes.size() + 100;
    TestFleet.waitUntil(
        "the store acknowledges commits",
        () -> {
          try (Ledger ledger = Ledger.openUrl(readUrl())) {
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

  void commitAndAudit() throws Exception {
    commitArtifacts();
    assertThat(queryPrimary("SELECT hash FROM artifact").lines()).containsAll(acknowledgedHashes);
  }

  /** Waits until every standby has replayed the primary's current log. */
  void waitForReplay() throws Exception {
    String query =
        "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= '%s'"
            .formatted(queryPrimary("SELECT pg_current_wal_flush_lsn()"));
    TestFleet.waitUntil(
        "the standbys have replayed the log",
        () -> queryPrimary(query).equals(Integer.toString(memberCount - 1)));
  }

  void waitForLog(int index, String expected) throws Exception {
    Path log = directory.resolve("patroni-" + index + ".log");
    TestFleet.waitUntil(
        log + " contains " + expected, () -> Files.readString(log).contains(expected));
  }

  List<ProcessHandle> findPatroni(int index) {
    return listProcesses(index).stream()
        .filter(process -> process.info().commandLine().orElse("").endsWith("/patroni.yaml"))
        .toList();
  }

  void waitUntilReady() throws Exception {
    TestFleet.waitUntil("the store is ready", this::isReady);
  }

  boolean isReady() {
    return launcher.runProcess(List.of(locateScript("check-store-ready"), "config/store")).status()
        == 0;
  }

  /** Runs {@code sql} on the primary as the superuser; returns "" if there is no primary. */
  String queryPrimary(String sql) {
    return launcher
        .runProcess(
            List.of(
                "bash",
                "-c",
                "source \"$0\"; load_store config/store; query_primary \"$1\" 2>/dev/null",
                locateScript("common.sh"),
                sql))
        .output()
        .strip();
  }

  /** Deletes the members' links to PostgreSQL's programs, each of which JUnit would warn of. */
  static void deleteLinks(Path directory) {
    new Launcher(directory, Map.of()).runProcess(List.of("find", ".", "-type", "l", "-delete"));
  }

  void runShell(String command) {
    launcher.runProcess(List.of("bash", "-c", command)).assertStatus(0);
  }

  @Override
  public void close() throws Exception {
    killMembers(restartLoops.keySet().stream().mapToInt(Integer::intValue).toArray());
    deleteLinks(directory);
  }
}
