package io.crashpoint.triage.probe;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.model.NodeView;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Hashes that say, without running a recovery, how a crash point differs from others. None holds a
 * raw index, term, name or payload.
 */
public final class CrashContext {

  private static final int PHASE_COUNT = Phase.values().length;

  private CrashContext() {}

  public static long hashPosition(int node, int stepIndex) {
    return Digests.combine(node, stepIndex);
  }

  /**
   * Returns a hash of the call's kind, file role and phase; leaders and followers count as one
   * phase.
   */
  public static long hashCall(CallAddress address) {
    Phase phase = address.phase() == Phase.LEADER ? Phase.FOLLOWER : address.phase();
    return Digests.combine(
        address.role().hashCode(), ~(address.call().ordinal() * PHASE_COUNT + phase.ordinal()));
  }

  /** Returns a hash of the protocol phase, the call and the call before it. */
  public static long hashSite(CrashPoint point) {
    return Digests.combine(
        point.callHash() * PHASE_COUNT + point.address().phase().ordinal(),
        point.previousCallHash());
  }

  /**
   * Returns bits that describe what the node has promised and where it stands in a membership
   * change.
   */
  public static long describeNode(NodeView view, int node) {
    Configuration configuration = view.configuration();
    return packBits(
        view.acknowledgedIndex() > view.snapshotIndex(),
        view.snapshotIndex() > 0,
        configuration.outgoingVoters() != 0,
        view.configurationIndex() > view.commitIndex(),
        view.configurationIndex() > view.snapshotIndex(),
        NodeSet.contains(configuration.voters(), node),
        view.lastIndex() > view.durableIndex(),
        view.acknowledgedIndex() > view.durableIndex(),
        view.diverged(),
        view.installing(),
        view.truncationPending(),
        view.term() > view.lastTerm(),
        view.term() > view.lastTerm() && view.votedFor() != NodeSet.NO_NODE);
  }

  /**
   * Returns 0 for up to 127 bytes, 1 for up to a sector, 2 for up to a page, and 3 beyond: larger
   * writes tear in more ways and leave more behind.
   */
  public static int classifySize(long byteCount) {
    return (byteCount >= 128 ? 1 : 0) + (byteCount > 512 ? 1 : 0) + (byteCount > 4096 ? 1 : 0);
  }

  /**
   * Returns the crashes worth trying on {@code state}: a power loss for each class of loss, and a
   * process kill.
   */
  public static List<FaultEffect> listCrashes(DiskState state, DiskModel model) {
    List<FaultEffect> effects = new ArrayList<>();
    if (model != DiskModel.PROCESS) {
      state
          .listLosses(model)
          .forEach(loss -> effects.add(FaultEffect.create(FaultKind.POWER_LOSS, loss)));
    }
    effects.add(FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL));
    return effects;
  }

  private static long packBits(boolean... bits) {
    long packed = 0;
    for (boolean bit : bits) {
      packed = packed << 1 | (bit ? 1 : 0);
    }
    return packed;
  }
}
