package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.internal.content.Content;
import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.state.Change;
import io.crashpoint.disk.internal.state.InodeState;
import io.crashpoint.disk.internal.state.Namespace;
import io.crashpoint.disk.internal.state.Operation;
import io.crashpoint.disk.internal.state.VolumeState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Describes a loss for a report. */
public final class LossDescriber {
  private static final int RANGE_LIMIT = 4;

  private LossDescriber() {}

  public static List<String> describeLoss(
      VolumeState state, DiskModel model, Loss loss, List<LostEffect> keptEffects) {
    List<String> lines = new ArrayList<>();
    if (!ImageBuilder.evictsDiscardedBytes(model, loss)) {
      return lines;
    }
    CrashPlan plan =
        new CrashPlan(new PendingWork(state, model), model == DiskModel.PROCESS ? Loss.NONE : loss);
    keptEffects.forEach(plan::keepEffect);
    List<Operation> operations = state.getJournal().getOperations();
    long previousTransaction = 0;
    for (int index : plan.droppedIndexes.stream().toArray()) {
      Operation operation = operations.get(index);
      if (operation.transaction() != previousTransaction) {
        lines.add("lost: " + describeOperation(operation));
      }
      previousTransaction = operation.transaction();
    }
    for (Namespace.Link link :
        state.getJournal().createNamespace(plan.droppedIndexes).listLinks()) {
      describeFile(plan, link.path(), state.getInode(link.inode()), lines);
    }
    return lines;
  }

  private static String describeOperation(Operation operation) {
    StorageCall call = operation.call();
    return switch (call.kind()) {
      case TRUNCATE ->
          (call.shortensFile() ? "truncation of " : "extension of ")
              + call.path()
              + " to "
              + call.offset()
              + " bytes";
      case DELETE -> "deletion of " + call.path();
      case RENAME ->
          (operation.added() == null ? "removal of the old name in the " : "")
              + ("rename of " + call.path() + " to " + call.targetPath());
      default -> "creation of " + call.path();
    };
  }

  private static void describeFile(
      CrashPlan plan, String path, InodeState file, List<String> lines) {
    if (file.hasDiscardedBytes()) {
      describeRanges(
          path, file.current().listDifferences(file.visible()), "lost by a failed sync", lines);
    }
    Content recovered = FileRecovery.recoverContent(plan, file);
    long size = file.current().getSize();
    if (recovered.getSize() != size) {
      lines.add(path + ": " + recovered.getSize() + " bytes long instead of " + size);
    }
    Content undamaged = FileRecovery.applyLoss(plan, file);
    if (undamaged != file.current()) {
      boolean hasGarbage = plan.getFileLoss(file.id()).garbageOffset() >= 0;
      String outcome = hasGarbage ? "lost or garbage" : "lost (zeros or older contents)";
      describeRanges(path, undamaged.listDifferences(file.current()), outcome, lines);
    }
    for (Change change : file.listChanges()) {
      if (change.kind == Change.Kind.TRUNCATE && plan.isTransactionDropped(change.transaction)) {
        Range zeros = plan.findZeroedRange(change, recovered.getSize());
        if (zeros.start() < zeros.end()) {
          describeRanges(path, List.of(zeros), "zeroed by the lost truncation", lines);
        }
      }
    }
    Damage damage = plan.findDamage(file.id());
    if (damage != null) {
      String outcome = damage.isBitFlip() ? "damaged (one bit inverted)" : "damaged (zeroed)";
      describeRanges(path, List.of(damage.range()), outcome, lines);
    }
  }

  private static void describeRanges(
      String path, List<Range> ranges, String outcome, List<String> lines) {
    if (!ranges.isEmpty()) {
      String shown =
          ranges.stream().limit(RANGE_LIMIT).map(Range::toString).collect(Collectors.joining(", "));
      int hiddenCount = ranges.size() - RANGE_LIMIT;
      String hidden = hiddenCount > 0 ? " and " + hiddenCount + " more ranges" : "";
      lines.add(path + ": bytes " + shown + hidden + " " + outcome);
    }
  }
}
