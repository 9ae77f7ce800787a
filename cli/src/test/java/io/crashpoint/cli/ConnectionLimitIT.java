package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.FreePorts;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
final class ConnectionLimitIT {
  private static final int MAX_FILE_COUNT = 400;

  @Test
  void connectionsWaitInsteadOfTakingEveryFileDescriptor(@TempDir Path directory) throws Exception {
    int port = FreePorts.reservePorts(1).get(0);
    Path log = directory.resolve("log");
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -n %d && exec \"$0\" coordinator --port %d".formatted(MAX_FILE_COUNT, port),
                Launcher.ROOT.resolve("cli/src/main/bin/crashpoint").toString())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("CRASHPOINT_HOME", System.getProperty("crashpoint.home"));
    Process coordinator = builder.start();
    List<Socket> sockets = new ArrayList<>();
    try {
      TestFleet.waitUntil("it listens", () -> Files.readString(log).contains("listening on"));
      while (sockets.size() < 2 * MAX_FILE_COUNT) {
        sockets.add(new Socket("127.0.0.1", port));
      }
      // Each closed connection lets the coordinator accept another one.
      for (Socket socket : sockets) {
        assertThat(requestHealth(socket)).startsWith("HTTP/1.1 200");
      }
      assertThat(Files.readString(log)).doesNotContain("Too many open files");
    } finally {
      coordinator.destroyForcibly().waitFor();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static String requestHealth(Socket socket) throws IOException {
    try (socket) {
      socket.setSoTimeout(60_000);
      socket
          .getOutputStream()
          .write("GET /health HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
    }
  }
}
