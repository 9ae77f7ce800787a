package io.crashpoint.disk.device;

import io.crashpoint.disk.CrashRequirement;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.internal.crash.ImageBuilder;
import io.crashpoint.disk.internal.crash.LossCatalog;
import io.crashpoint.disk.internal.crash.LossClassifier;
import io.crashpoint.disk.internal.crash.LossDescriber;
import io.crashpoint.disk.internal.state.VolumeState;
import java.util.List;

/** An immutable capture of a running disk: its durable contents and everything unsynced. */
public final class DiskState {
  private final VolumeState state;

  DiskState(VolumeState state) {
    this.state = state;
  }

  /**
   * Returns a bounded, non-empty list of the losses worth trying, most revealing first. Two of them
   * may still give the same image, which then has the same fingerprint.
   */
  public List<Loss> listLosses(DiskModel model) {
    return LossCatalog.listLosses(state, model);
  }

  /**
   * Returns what a crash with {@code loss} leaves. The writes that a failed sync discarded stay
   * readable only under {@link DiskModel#PROCESS} with {@link Loss#NONE}.
   */
  public DiskImage createImage(DiskModel model, Loss loss) {
    return new DiskImage(ImageBuilder.buildImage(state, model, loss));
  }

  /**
   * Returns what the crash leaves if {@code keptEffects}, from {@link #listLostEffects}, had been
   * synced. The rest of {@code loss} takes what it took before.
   */
  public DiskImage createImage(DiskModel model, Loss loss, List<LostEffect> keptEffects) {
    return new DiskImage(ImageBuilder.buildImage(state, model, loss, keptEffects));
  }

  /** Returns the unsynced operations and writes that {@code loss} takes, oldest first. */
  public List<LostEffect> listLostEffects(DiskModel model, Loss loss) {
    return ImageBuilder.listLostEffects(state, model, loss);
  }

  /** Returns one line for each lost operation and each affected file; none if nothing is lost. */
  public List<String> describeLoss(DiskModel model, Loss loss) {
    return describeLoss(model, loss, List.of());
  }

  /** Describes what {@code loss} takes if {@code keptEffects} had been synced. */
  public List<String> describeLoss(DiskModel model, Loss loss, List<LostEffect> keptEffects) {
    return LossDescriber.describeLoss(state, model, loss, keptEffects);
  }

  /** Returns the mildest kind of crash that leaves the same files as {@code loss}. */
  public CrashRequirement classifyLoss(DiskModel model, Loss loss) {
    return classifyLoss(model, loss, List.of());
  }

  /** Classifies what {@code loss} takes if {@code keptEffects} had been synced. */
  public CrashRequirement classifyLoss(DiskModel model, Loss loss, List<LostEffect> keptEffects) {
    return LossClassifier.classifyLoss(state, model, loss, keptEffects);
  }

  /** Returns the regular files, sorted by path. */
  public List<FileSummary> listFiles() {
    return state.listFiles();
  }
}
