package io.crashpoint.cli;

import io.crashpoint.launcher.FreePorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A PostgreSQL server on loopback, which .ci/run-postgres starts. */
final class TestPostgres implements AutoCloseable {
  private final Launcher launcher;
  private final int port = FreePorts.reservePorts(1).get(0);
  private final Process server;

  TestPostgres(Path directory) throws Exception {
    launcher = new Launcher(directory, Map.of());
    server =
        new ProcessBuilder(
                Launcher.ROOT.resolve(".ci/run-postgres").toString(),
                directory.toString(),
                "" + port)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("postgres.log").toFile())
            .start();
    TestFleet.waitUntil("PostgreSQL answers", () -> runQuery("SELECT 1").equals("1"));
  }

  String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/crashpoint?user=crashpoint";
  }

  /** Runs {@code sql} as the superuser; returns "" if it fails. */
  String runQuery(String sql) {
    Launcher.Result result =
        launcher.runProcess(
            List.of(
                "psql",
                "-At",
                "postgresql://postgres@127.0.0.1:" + port + "/crashpoint",
                "-c",
                sql));
    return result.status() == 0 ? result.output().strip() : "";
  }

  void runShell(String command) {
    launcher.runProcess(List.of("bash", "-c", command)).assertStatus(0);
  }

  @Override
  public void close() throws Exception {
    List<ProcessHandle> processes = TestFleet.listTree(server.toHandle());
    TestFleet.sendSignal("CONT", processes);
    TestFleet.sendSignal("QUIT", List.of(server.toHandle()));
    server.waitFor();
  }
}
