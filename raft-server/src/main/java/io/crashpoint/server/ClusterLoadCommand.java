package io.crashpoint.server;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.linearizability.LinearizabilityChecker;
import io.crashpoint.model.linearizability.Operation;
import io.crashpoint.model.linearizability.SearchResult;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.load.LoadGenerator;
import io.crashpoint.server.load.LoadStatistics;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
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
    if (historyFile != null
        && (Files.exists(historyFile, LinkOption.NOFOLLOW_LINKS)
            || !Files.isWritable(historyFile.toAbsolutePath().resolveSibling(".")))) {
      throw new IllegalArgumentException(
          "--history-output " + historyFile + " must be a new file in a writable directory");
    }
    ClusterDirectory directory = data.getDirectory();
    List<String> urls =
        directory.readConfig().getAddresses().values().stream()
            .map(NodeAddress::formatUrl)
            .toList();
    try (LoadGenerator load =
        new LoadGenerator(
            directory.readClientToken(), urls, clientCount, new SecureRandom().nextLong())) {
      Thread.sleep(Duration.ofSeconds(seconds).toMillis());
      LoadStatistics statistics = load.measureLoad();
      boolean complete = readWrittenKeys(load, statistics);
      return reportVerdict(statistics, load.collectHistory(), complete);
    }
  }

  /** Returns whether the history is complete enough for a pass. */
  private static boolean readWrittenKeys(LoadGenerator load, LoadStatistics statistics)
      throws InterruptedException {
    try {
      if (statistics.acknowledgedWriteCount() == 0) {
        load.requireNoFailure();
        throw new IllegalStateException("no write was acknowledged; is the cluster down or full?");
      }
      load.readAllKeys();
      return true;
    } catch (IllegalStateException exception) {
      System.err.println("error: " + exception.getMessage());
      return false;
    }
  }

  private int reportVerdict(LoadStatistics statistics, List<Operation> history, boolean complete) {
    SearchResult<Operation> result = LinearizabilityChecker.checkHistory(history);
    Verdict verdict =
        result.verdict() == Verdict.PASS && !complete ? Verdict.INCONCLUSIVE : result.verdict();
    ObjectNode json = MAPPER.valueToTree(statistics);
    json.put("verdict", verdict.name().toLowerCase(Locale.ROOT));
    json.set("blocking_operation", MAPPER.valueToTree(result.blockingOperation()));
    System.out.println(json);
    if (verdict != Verdict.PASS && historyFile != null) {
      writeHistory(historyFile, history);
    }
    return switch (verdict) {
      case PASS -> 0;
      case VIOLATION -> Main.VIOLATION_STATUS;
      default -> Main.ERROR_STATUS;
    };
  }

  /** A failure does not change the exit status, which would hide a violation. */
  private static void writeHistory(Path file, List<Operation> history) {
    try (Writer writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW)) {
      MAPPER.writer().withRootValueSeparator("\n").writeValues(writer).writeAll(history).close();
    } catch (IOException exception) {
      System.err.println("error: cannot write --history-output: " + exception);
    }
  }
}
