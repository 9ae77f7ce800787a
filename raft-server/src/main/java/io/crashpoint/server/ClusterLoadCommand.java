package io.crashpoint.server;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.NodeAddress;
import io.crashpoint.server.load.LinearizabilityChecker;
import io.crashpoint.server.load.LoadGenerator;
import io.crashpoint.server.load.LoadStatistics;
import io.crashpoint.server.load.Operation;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crashpoint cluster load}: measures a running cluster and checks what it answers. */
@Command(
    name = "load",
    description =
        "Sends skewed traffic to a running cluster, reads every key back, and checks that the"
            + " clients' history is linearizable. It writes keys under load/.")
final class ClusterLoadCommand implements Callable<Integer> {
  private static final int MAX_CLIENT_COUNT = 512;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  @Mixin private DataOption data = new DataOption();

  @Option(names = "--seconds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int seconds = 10;

  @Option(names = "--clients", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int clientCount = 32;

  @Option(
      names = "--history-output",
      paramLabel = "FILE",
      description = "A new file that gets a JSON line for each operation unless the check passes.")
  private @Nullable Path historyFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (seconds < 1 || clientCount < 1 || clientCount > MAX_CLIENT_COUNT) {
      throw new IllegalArgumentException(
          "--seconds must be positive, and --clients from 1 to " + MAX_CLIENT_COUNT);
    }
    ClusterDirectory directory = data.getDirectory();
    List<String> urls =
        directory.readConfig().getAddresses().values().stream()
            .map(NodeAddress::formatUrl)
            .toList();
    Duration duration = Duration.ofSeconds(seconds);
    try (LoadGenerator load =
        new LoadGenerator(
            directory.readClientToken(), urls, clientCount, new SecureRandom().nextLong())) {
      Thread.sleep(duration.toMillis());
      ObjectNode json =
          MAPPER.valueToTree(LoadStatistics.computeStatistics(load.stopLoad(), duration));
      List<Operation> history = load.readAllKeys();
      LinearizabilityChecker.Result result = LinearizabilityChecker.checkHistory(history);
      json.put("verdict", result.verdict().name().toLowerCase(Locale.ROOT));
      json.set("blocking_operation", MAPPER.valueToTree(result.blockingOperation()));
      System.out.println(json);
      if (result.verdict() == LinearizabilityChecker.Verdict.PASS) {
        return 0;
      }
      if (historyFile != null) {
        try (Writer writer = Files.newBufferedWriter(historyFile, StandardOpenOption.CREATE_NEW)) {
          MAPPER
              .writer()
              .withRootValueSeparator("\n")
              .writeValues(writer)
              .writeAll(history)
              .close();
        }
      }
      return result.verdict() == LinearizabilityChecker.Verdict.VIOLATION
          ? Main.VIOLATION_STATUS
          : Main.ERROR_STATUS;
    }
  }
}
