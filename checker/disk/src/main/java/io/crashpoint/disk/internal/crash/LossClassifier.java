package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.CrashRequirement;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.state.InodeState;
import io.crashpoint.disk.internal.state.Namespace;
import io.crashpoint.disk.internal.state.VolumeState;
import java.util.List;

/** Decides which kind of crash a loss needs. */
public final class LossClassifier {
  private LossClassifier() {}

  public static CrashRequirement classifyLoss(
      VolumeState state, DiskModel model, Loss loss, List<LostEffect> keptEffects) {
    if (model == DiskModel.PROCESS) {
      return CrashRequirement.PROCESS_KILL;
    }
    CrashPlan plan = new CrashPlan(new PendingWork(state, model), loss);
    keptEffects.forEach(plan::keepEffect);
    boolean hasLoss = !plan.droppedIndexes.isEmpty();
    for (Namespace.Link link :
        state.getJournal().createNamespace(plan.droppedIndexes).listLinks()) {
      InodeState file = state.getInode(link.inode());
      if (FileRecovery.applyLoss(plan, file).getHash()
          != FileRecovery.applyLoss(plan, file, Range.BLOCK_SIZE).getHash()) {
        return CrashRequirement.TORN_PAGE;
      }
      hasLoss |= FileRecovery.recoverContent(plan, file).getHash() != file.current().getHash();
    }
    return hasLoss ? CrashRequirement.POWER_LOSS : CrashRequirement.PROCESS_KILL;
  }
}
