package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayMemoryTest {
  @Test
  void replayCopiesNoResult(@TempDir Path directory) throws IOException {
    byte[] result = new byte[8 << 20];
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 1, 1)) {
      cluster.writeText("bcdefghij");
      cluster.stopNode(0);
      cluster.startNode(0).stateMachine.resultDecorator = payload -> result;
      long startBytes = threads.getCurrentThreadAllocatedBytes();

      cluster.awaitText(0, "abcdefghij");

      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(result.length);
      assertThat(cluster.awaitResult(cluster.getNode(0).proposeCommand(new byte[1])).length)
          .isEqualTo(result.length);
    }
  }
}
