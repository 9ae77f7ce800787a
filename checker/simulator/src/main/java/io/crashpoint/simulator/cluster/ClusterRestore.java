package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.NodeSet;
import java.util.Map;

/**
 * What a restore has prepared. The new cluster has machines of its own, with the same ids.
 *
 * @param context that of the new cluster
 * @param imagesByVoter the disks that the restore tool wrote
 * @param survivors the {@link NodeSet} of the earlier cluster that keeps running
 * @param connected whether each cluster also receives the packets of the other
 * @param wallClockOffsetMillis that of the new machines, whose clocks must not be behind their
 *     files
 */
public record ClusterRestore(
    RunContext context,
    Map<Integer, DiskImage> imagesByVoter,
    long survivors,
    boolean connected,
    long wallClockOffsetMillis) {
  /** Returns the new cluster, which takes over the pending faults. No node has started. */
  public Cluster createCluster(Cluster earlier, Recorder recorder) {
    Cluster cluster = new Cluster(context, recorder, earlier.removeFaultInjector());
    cluster.getNetwork().continueMessageIds(earlier.getNetwork());
    for (ClusterNode node : cluster.getNodes()) {
      ClusterNode earlierNode = earlier.getNode(node.getId());
      node.continueIncarnations(earlierNode);
      node.getDisk().markRestored();
      node.moveWallClock(wallClockOffsetMillis);
      if (!NodeSet.contains(survivors, node.getId())) {
        earlierNode.getExits().retireNode();
        earlierNode.releaseResources();
      }
    }
    imagesByVoter.forEach((id, image) -> cluster.getNode(id).getDisk().setFormattedImage(image));
    if (connected) {
      earlier.addForeignCluster(cluster);
      cluster.addForeignCluster(earlier);
    }
    return cluster;
  }
}
