package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LossKind;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.state.InodeState;
import io.crashpoint.disk.internal.state.Journal;
import io.crashpoint.disk.internal.state.Namespace;
import io.crashpoint.disk.internal.state.VolumeState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Builds the state that a crash leaves. */
public final class ImageBuilder {
  private ImageBuilder() {}

  /**
   * The page cache outlives a process, so a kill alone keeps the bytes of a failed sync readable.
   */
  static boolean evictsDiscardedBytes(DiskModel model, Loss loss) {
    return model != DiskModel.PROCESS || loss.kind() != LossKind.NONE;
  }

  public static List<LostEffect> listLostEffects(VolumeState state, DiskModel model, Loss loss) {
    return model == DiskModel.PROCESS
        ? List.of()
        : new CrashPlan(new PendingWork(state, model), loss).listLostEffects();
  }

  public static VolumeState buildImage(VolumeState state, DiskModel model, Loss loss) {
    return buildImage(state, model, loss, List.of());
  }

  /**
   * Applies {@code loss}, except to {@code keptEffects}. After a process kill, their files keep the
   * bytes that a failed sync discarded.
   */
  public static VolumeState buildImage(
      VolumeState state, DiskModel model, Loss loss, List<LostEffect> keptEffects) {
    long lineageHash =
        Hashes.combineHashes(
            Hashes.combineHashes(state.getLineageHash(), model.ordinal()),
            loss.kind().ordinal(),
            loss.parameter());
    if (model == DiskModel.PROCESS) {
      List<InodeState> inodes = new ArrayList<>(state.getInodes());
      if (evictsDiscardedBytes(model, loss)) {
        BitSet keptIds = findInodes(state, keptEffects);
        inodes.replaceAll(inode -> keptIds.get(inode.id()) ? inode : inode.evictDiscardedBytes());
      }
      return new VolumeState(
          state.getJournal(), inodes, state.getNextInodeId(), lineageHash, state.isDamaged());
    }
    CrashPlan plan = new CrashPlan(new PendingWork(state, model), loss);
    keptEffects.forEach(plan::keepEffect);
    Namespace namespace = state.getJournal().createNamespace(plan.droppedIndexes);
    List<InodeState> inodes = new ArrayList<>(List.of(state.getInode(Namespace.ROOT_INODE)));
    BitSet usedIds = new BitSet();
    boolean isDamaged = state.isDamaged();
    for (Namespace.Link link : namespace.listLinks()) {
      if (!usedIds.get(link.inode())) {
        usedIds.set(link.inode());
        InodeState inode = state.getInode(link.inode());
        InodeState recovered = FileRecovery.recoverInode(plan, inode);
        isDamaged |= !Objects.equals(recovered.damage(), inode.damage());
        inodes.add(recovered);
      }
    }
    inodes.sort(Comparator.comparingInt(InodeState::id));
    Journal journal = Journal.createClean(namespace, state.getJournal().getLastTransaction());
    return new VolumeState(journal, inodes, state.getNextInodeId(), lineageHash, isDamaged);
  }

  private static BitSet findInodes(VolumeState state, List<LostEffect> effects) {
    BitSet ids = new BitSet();
    for (LostEffect effect : effects) {
      for (Namespace.Link link : state.getJournal().getCurrentNamespace().listLinks()) {
        if (link.path().equals(effect.path())) {
          ids.set(link.inode());
        }
      }
    }
    return ids;
  }
}
