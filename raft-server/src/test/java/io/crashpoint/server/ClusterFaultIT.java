package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.model.linearizability.LinearizabilityChecker;
import io.crashpoint.model.linearizability.Operation;
import io.crashpoint.model.linearizability.SearchResult;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.server.load.LoadGenerator;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.codec.TraceDirectoryReader;
import io.crashpoint.trace.codec.TraceEncoding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five voters under skewed load suffer kills, a pause, a wiped disk and voter changes. */
class ClusterFaultIT {
  private static final ServerSettings SETTINGS =
      new ServerSettings(50, 500, 500, 16, 20_000_000, TraceEncoding.BINARY, 1L << 30);

  @TempDir(cleanup = org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsEveryAcknowledgedWrite() throws Exception {
    List<Operation> history;
    try (TestCluster cluster = new TestCluster(directory, 5, SETTINGS)) {
      cluster.startNodes(0, 1, 2, 3, 4);
      cluster.waitUntilConfirmed(0, 1, 2, 3, 4);
      cluster.addNode(5);
      cluster.startNodes(5);
      try (var load = new LoadGenerator(cluster.token, cluster.getUrls(), 8, 1)) {
        injectFaults(cluster);
        history = load.readAllKeys();
      }
      cluster.killNodes(0, 1, 2, 3, 4, 5);
      cluster.assertTracePasses();
    }
    assertThat(history.stream().filter(operation -> operation.endNanos() != Operation.NO_RESPONSE))
        .hasSizeGreaterThan(5 * TestCluster.PROGRESS_ENTRY_COUNT);
    assertThat(LinearizabilityChecker.checkHistory(history))
        .isEqualTo(new SearchResult<Operation>(Verdict.PASS, null));
    assertSnapshotRestoredOnB();
  }

  private static void injectFaults(TestCluster cluster) throws Exception {
    cluster.waitForProgress(0);
    int leader = cluster.waitForLeader(0);
    cluster.killNodes(leader, (leader + 1) % 5);
    cluster.waitForProgress((leader + 2) % 5);
    cluster.startNodes(leader, (leader + 1) % 5);
    cluster.waitForProgress(leader);

    leader = cluster.waitForLeader(leader);
    cluster.signalNode(leader, "STOP");
    cluster.waitForProgress((leader + 1) % 5);
    cluster.signalNode(leader, "CONT");

    // B is retained by the change, misses it, and returns with an empty disk.
    cluster.killNodes(1);
    cluster.deleteNodeData(1);
    cluster.retryRequest(0, "PUT", "/v1/voters", "A,B,C,D,F");
    cluster.startNodes(1);
    cluster.waitForStatus(
        1,
        "it has caught up",
        status ->
            !status.get("catching_up").asBoolean()
                && status.get("voters").toString().equals("[\"A\",\"B\",\"C\",\"D\",\"F\"]"));

    cluster.killNodes(0, 1, 2, 3, 4, 5);
    cluster.startNodes(0, 1, 2, 3, 4, 5);
    cluster.retryRequest(1, "PUT", "/v1/voters", "B,C,D,E,F");
    cluster.waitForProgress(4);
  }

  private void assertSnapshotRestoredOnB() throws IOException {
    TraceDirectoryReader reader = new TraceDirectoryReader(directory.resolve("trace"));
    List<Event> eventsOfB = new ArrayList<>();
    reader.readByNode(
        (node, incarnation, sequence, event) -> {
          if (node == 1) {
            eventsOfB.add(event);
          }
        });
    assertThat(eventsOfB)
        .contains(new Event.Started(Event.DiskOrigin.REPLACED))
        .anyMatch(
            event ->
                event instanceof Event.SnapshotRestored restored
                    && restored.byteCount() == SETTINGS.snapshotPaddingBytes());
  }
}
