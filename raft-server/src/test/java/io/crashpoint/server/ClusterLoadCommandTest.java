package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.load.LoadGenerator;
import io.crashpoint.server.load.LoadStatistics;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one client against a mock that acknowledges every write. */
class ClusterLoadCommandTest {
  @TempDir Path directory;

  private final AtomicInteger readCount = new AtomicInteger();
  private final CompletableFuture<Long> firstRequestNanos = new CompletableFuture<>();

  @Test
  void reportsViolationThatPrecedesFailure() throws IOException {
    // The first read returns a value that nobody wrote.
    assertThat(runLoad(readIndex -> readIndex == 0 ? 200 : 500)).isEqualTo(Main.VIOLATION_STATUS);
    assertThat(directory.resolve("history")).isNotEmptyFile();
  }

  @Test
  void refusesExistingHistoryFileBeforeLoad() throws IOException {
    Files.writeString(directory.resolve("history"), "earlier");
    assertThat(runLoad(readIndex -> 200)).isEqualTo(Main.BAD_INPUT_STATUS);
    assertThat(readCount).hasValue(0);
    assertThat(directory.resolve("history")).hasContent("earlier");
  }

  @Test
  void dividesWritesByMeasuredDuration() throws Exception {
    HttpServer server = startServer(readIndex -> 404);
    List<String> urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
    try (var load =
        new LoadGenerator(AccessToken.readOrCreateFile(directory.resolve("token")), urls, 32, 1)) {
      TestCluster.waitUntil("the clients have run", () -> readCount.get() > 100);
      long observedMillis = Math.max(1, (System.nanoTime() - firstRequestNanos.get()) / 1_000_000);
      LoadStatistics statistics = load.measureLoad();
      assertThat(statistics.writesPerSecond())
          .isLessThanOrEqualTo(statistics.acknowledgedWriteCount() * 1000 / observedMillis);
    } finally {
      server.stop(0);
    }
  }

  private HttpServer startServer(IntUnaryOperator statusOfRead) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/v1/keys/",
        exchange -> {
          firstRequestNanos.complete(System.nanoTime());
          exchange.getRequestBody().readAllBytes();
          boolean read = exchange.getRequestMethod().equals("GET");
          exchange.sendResponseHeaders(
              read ? statusOfRead.applyAsInt(readCount.getAndIncrement()) : 200, -1);
          exchange.close();
        });
    server.start();
    return server;
  }

  private int runLoad(IntUnaryOperator statusOfRead) throws IOException {
    HttpServer server = startServer(statusOfRead);
    try {
      new ClusterDirectory(directory)
          .createCluster(
              ClusterInitCommand.createConfig(
                  1, List.of("127.0.0.1:" + server.getAddress().getPort())),
              null);
      return Main.createCommandLine()
          .execute(
              "cluster",
              "load",
              "--data=" + directory,
              "--seconds=2",
              "--clients=1",
              "--history-output=" + directory.resolve("history"));
    } finally {
      server.stop(0);
    }
  }
}
