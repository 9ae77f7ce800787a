package io.crashpoint.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.StartMode;
import io.crashpoint.server.config.MemoryLimits;
import io.crashpoint.server.config.ServerSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyValueNodeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(StartMode.class)
  void runsNoProtocolTaskBeforePortIsBound(StartMode startMode) throws IOException {
    KeyValueNode node =
        new KeyValueNode(
            0,
            directory,
            startMode,
            new CopyDetector(directory),
            ServerSettings.DEFAULTS,
            new MemoryLimits(1L << 30),
            new TraceRecorder(events -> 0),
            (messageId, message) -> {});
    try {
      CompletableFuture<?> status = node.getRaftNode().getStatus();

      assertThat(status)
          .failsWithin(Duration.ofMillis(300))
          .withThrowableOfType(TimeoutException.class);
    } finally {
      node.reportPortBound();
      node.getRaftNode().stopNode().join();
    }
  }
}
