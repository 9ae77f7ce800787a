package io.crashpoint.triage.attribution;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.model.Rule;
import io.crashpoint.scenario.config.Signatures;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.CodeLocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Formats the signature, title and summary of one cause. journal/signatures.md compares finer and
 * coarser signatures.
 */
final class CauseBuilder {
  private static final String UNKNOWN_CAUSE = "Cause unknown: ";

  private final NodeHistory history;
  private final Symptom observed;
  private final List<Mask> masks;
  private final boolean proven;
  private final List<Cause.Stack> stacks = new ArrayList<>();

  /** A cause that is not {@code proven} keeps its signature, but is described as a suspicion. */
  CauseBuilder(NodeHistory history, Symptom observed, Collection<Mask> masks, boolean proven) {
    this.proven = proven;
    this.history = history;
    this.observed = observed;
    this.masks = List.copyOf(masks);
  }

  /**
   * The node relied on {@code effect} before it was durable.
   *
   * @param origin the call that made it, if that is known
   * @param reliance the first action after which its loss breaks a rule, or null
   * @param afterRestart whether a later incarnation than that of {@code origin} relied on it
   */
  Cause createMissingSync(
      LostEffect effect,
      String role,
      @Nullable NodeAction origin,
      @Nullable NodeAction reliance,
      boolean afterRestart) {
    CallKind callKind = effect.operation() == null ? CallKind.WRITE : effect.operation().kind();
    String kind = ValueType.formatName(callKind);
    if (origin != null) {
      addAction("unsynced", origin);
    }
    NodeAction lastWrite = reliance == null ? null : history.findLastWrite(role, reliance);
    if (callKind == CallKind.WRITE
        && lastWrite != null
        && origin != null
        && !lastWrite.formatSite().equals(origin.formatSite())) {
      stacks.add(lastWrite.createStack("last before that", Cause.StackKind.ACTION));
    }
    if (reliance != null) {
      stacks.add(reliance.createStack("relies on it", Cause.StackKind.RELIANCE));
    }
    String call = origin == null ? kind + " of " + role : origin.formatKey();
    boolean isFileSync = callKind == CallKind.WRITE || callKind == CallKind.TRUNCATE;
    String sync = isFileSync ? "a sync of the file" : "a directory sync";
    // A recovery that cannot read reordered writes is another bug than a promise before its sync.
    boolean reordered =
        callKind == CallKind.WRITE
            && reliance != null
            && reliance.isCall(CallKind.WRITE)
            && reliance.getRole().equals(role);
    String use =
        afterRestart ? ", used after a restart" : reordered ? ", before a later write" : "";
    return createCause(
        Cause.MISSING_SYNC_PREFIX + call + use,
        (afterRestart
                ? "Recovery does not sync an earlier "
                : isFileSync ? "Missing fsync after the " : "Missing directory fsync after the ")
            + call,
        "A power loss can undo the %s of %s%s, which is not synced before %s%s."
            .formatted(
                kind,
                role,
                origin == null ? " by an unrecorded call" : "",
                reliance == null ? "the node relies on it" : "the " + reliance.getName(),
                afterRestart ? " that follows a restart" : ""),
        afterRestart ? sync + " in the recovery" : sync + " after this " + kind);
  }

  /** A crash shows {@code symptom} from {@code start} on, and nothing at the checkpoint before. */
  Cause createWindow(Checkpoint start, NodeAction action, Symptom symptom, boolean needsPowerLoss) {
    String crash = needsPowerLoss ? "power loss" : "process kill";
    addAction("opens the window", action);
    String repair = "a crash before the " + action.getName();
    if (action.getCall() == null) {
      return createCause(
          "false-claim by " + action.formatKey() + ": " + symptom.formatRule(),
          "The disk does not back the " + action.formatKey(),
          "The disk does not hold what the %s promises, so a %s after it breaks %s."
              .formatted(action.getName(), crash, getRuleId(symptom)),
          repair);
    }
    // The rule that removed data breaks varies from run to run, but an exception names a check.
    boolean removesData = removesData(action);
    NodeAction request = start.request();
    if (removesData && request != null) {
      stacks.add(request.createStack("requested by", Cause.StackKind.ACTION));
    }
    return createCause(
        Cause.CRASH_WINDOW
            + " after "
            + action.formatKey()
            + (removesData && symptom.failureSite().isEmpty() ? "" : ": " + symptom.formatRule())
            + (!removesData && symptom.violation().rule() == Rule.INCOHERENT_RECOVERY
                ? history.getContext().getHistoryChanges().formatLastChange(action.getEventIndex())
                : ""),
        "A " + crash + " after the " + action.formatKey(),
        "A %s right after the %s leaves a disk whose recovery breaks %s."
            .formatted(
                crash,
                (action.equals(start.ioError()) ? "failed " : "") + action.getName(),
                getRuleId(symptom)),
        repair);
  }

  /**
   * Returns {@code window} as one that may need an earlier I/O error. Its signature differs, so
   * that a known window hides no mishandled error.
   */
  Cause markUntestedError(Cause window) {
    return new Cause(
        sanitizeSignature(window.signature() + Cause.UNTESTED_ERROR_SUFFIX),
        UNKNOWN_CAUSE + Consequences.describeViolation(observed.violation().rule()),
        window.summary() + " No trial shows whether that needs one of the earlier I/O errors.",
        "",
        masks,
        window.stacks());
  }

  /** Like {@link #createWindow}, for a window that only exists after {@code ioError}. */
  Cause createErrorWindow(NodeAction ioError, NodeAction action, Symptom symptom) {
    addError(ioError);
    if (history.isShortWrite(ioError) && !ioError.listFrames().isEmpty()) {
      // The method that ignores a byte count is the bug, whichever file it writes.
      String method = ioError.listFrames().get(0).formatMethod();
      return createCause(
          Cause.MISHANDLED_ERROR + ": short write in " + method,
          method + " ignores a short write",
          "The rest of a short %s is never written, so a later recovery breaks %s."
              .formatted(ioError.getName(), getRuleId(symptom)),
          "a crash before the data is used");
    }
    // One handler in a recovery often catches the errors of many calls, and then removes data.
    boolean anyError =
        ioError.isInRecovery()
            && removesData(action)
            && !ioError.formatSite().equals(action.formatSite());
    String source = anyError ? " in recovery" : " on " + ioError.getRole();
    addAction("then", action);
    return createCause(
        Cause.MISHANDLED_ERROR
            + source
            + (removesData(action) ? ", then " + action.formatKey() : ": " + getRuleId(symptom)),
        "An I/O error" + source + " does not prevent the " + action.formatKey(),
        "After the failed %s, the node goes on to the %s, from which on a crash breaks %s."
            .formatted(ioError.getName(), action.getName(), getRuleId(symptom)),
        "a crash before the " + action.getName());
  }

  /** Whichever {@code action} first relies on the bytes that {@code sync} has discarded. */
  Cause createFailedSync(NodeAction sync, Checkpoint start, NodeAction action, Symptom symptom) {
    boolean afterRestart = sync.getAddress().incarnation() != start.incarnation();
    addError(sync);
    stacks.add(action.createStack("relies on it", Cause.StackKind.RELIANCE));
    String call =
        "failed sync of "
            + sync.getRole()
            + (afterRestart ? " before a restart" : sync.formatSite());
    return createCause(
        Cause.MISHANDLED_ERROR + ": " + call,
        "The data of a " + call + " is treated as durable",
        "The failed %s discards written bytes, on which the %s%s relies, so a crash breaks %s."
            .formatted(
                sync.getName(),
                action.getName(),
                afterRestart ? " that follows a restart" : "",
                getRuleId(symptom)),
        "keeping the discarded bytes");
  }

  /** The recovery that met {@code ioError} passes without it. */
  Cause createRecoveryError(NodeAction ioError) {
    addAction("failed", ioError);

    return createCause(
        Cause.MISHANDLED_ERROR + " in recovery on " + ioError.getRole() + ioError.formatSite(),
        "Recovery ignores a failed " + ioError.formatKey(),
        "Recovery goes on after the failed %s, and breaks %s."
            .formatted(ioError.getName(), getRuleId(observed)),
        "the same recovery without the error");
  }

  /** No change of a crash removes the observed symptom. */
  static Cause createProtocolCause(
      ViolationContext context, Symptom observed, Collection<Mask> masks) {
    List<Cause.Stack> stacks = new ArrayList<>();
    List<CodeLocation> failureFrames = context.listFailureFrames();
    NodeAction offender = context.getOffendingAction();
    // Wrong voters show at whichever message the node sends next, so their last change counts.
    boolean isWrongVoters = observed.violation().rule() == Rule.WRONG_VOTERS;
    NodeAction change = isWrongVoters ? context.getLastHistoryChange() : null;
    String rule = getRuleId(observed);
    String signature = observed.formatKey();
    String summary = "The node breaks " + rule + "; no repair was found.";
    if (!failureFrames.isEmpty()) {
      summary = "An exception in " + failureFrames.get(0).formatMethod() + " breaks " + rule + ".";
    } else if (offender != null
        && offender.findSite().isPresent()
        && observed.failureSite().isEmpty()) {
      signature += isWrongVoters ? "" : offender.formatSite();
      stacks.add(offender.createStack("offending", Cause.StackKind.ACTION));
      summary = "The " + offender.getName() + " breaks " + rule + "; no repair was found.";
    }
    if (observed.isWrongApply()) {
      signature += context.getHistoryChanges().formatChangeSinceProgress();
    }
    if (change != null) {
      signature = rule + ": after " + change.getName();
      stacks.add(change.createStack("last change of its history", Cause.StackKind.ACTION));
    }
    addException(context, Cause.StackKind.ACTION, stacks);
    return new Cause(
        sanitizeSignature(signature),
        formatTitle(observed, signature),
        summary,
        "",
        List.copyOf(masks),
        List.copyOf(stacks));
  }

  /** {@code frames} are those of the exception or the wait behind {@code stall}, if any. */
  static Cause createStall(Symptom stall, List<CodeLocation> frames, long eventIndex) {
    String signature = stall.formatKey();
    return new Cause(
        sanitizeSignature(signature),
        formatTitle(stall, signature),
        "The run has stalled; "
            + stall.failureSite()
            + ". That is an observation; no trial has shown the cause.",
        "",
        List.of(),
        frames.isEmpty()
            ? List.of()
            : List.of(
                new Cause.Stack("exception or wait", Cause.StackKind.ACTION, eventIndex, frames)));
  }

  /** The failure site of {@code anomaly} is what the clients went on to observe. */
  static Cause createAnomaly(Symptom anomaly) {
    String signature = anomaly.formatKey();
    return new Cause(
        sanitizeSignature(signature),
        formatTitle(anomaly, signature),
        "The clients' history has no sequential order: " + anomaly.failureSite() + ".",
        "",
        List.of(),
        List.of());
  }

  /** {@code signature} starts with the rule of {@code symptom}. */
  private static String formatTitle(Symptom symptom, String signature) {
    String consequence = Consequences.describeViolation(symptom.violation().rule());
    return Character.toUpperCase(consequence.charAt(0))
        + consequence.substring(1)
        + signature.substring(getRuleId(symptom).length());
  }

  /** A role or a message may hold any character, but a signature must survive copy and paste. */
  private static String sanitizeSignature(String signature) {
    return Signatures.normalizeSignature(signature.replaceAll("[^!-)+-~]+", " ").strip());
  }

  private void addError(NodeAction ioError) {
    stacks.add(ioError.createStack("failed", Cause.StackKind.FAULT));
  }

  /**
   * A queued helper often renames what another class wrote; the creation of the file names that.
   */
  private void addAction(String label, NodeAction action) {
    stacks.add(action.createStack(label, Cause.StackKind.ACTION));
    NodeAction creation = history.getOrigins().findCreation(action);
    if (creation != null) {
      stacks.add(creation.createStack("its file", Cause.StackKind.ACTION));
    }
  }

  private Cause createCause(String signature, String defect, String summary, String repair) {
    String consequence = Consequences.describeViolation(observed.violation().rule());
    return proven
        ? finishCause(signature, defect + ": " + consequence, summary, repair)
        : finishCause(
            signature,
            UNKNOWN_CAUSE + consequence,
            "No trial confirms this suspicion: " + summary,
            "");
  }

  private Cause finishCause(String signature, String title, String summary, String repair) {
    addException(
        history.getContext(),
        repair.isEmpty() ? Cause.StackKind.ACTION : Cause.StackKind.DETECTION,
        stacks);
    return new Cause(
        sanitizeSignature(signature), title, summary, repair, masks, List.copyOf(stacks));
  }

  private static void addException(
      ViolationContext context, Cause.StackKind kind, List<Cause.Stack> stacks) {
    List<CodeLocation> frames = context.listFailureFrames();
    if (!frames.isEmpty()) {
      stacks.add(new Cause.Stack("exception", kind, context.getEventCount() - 1, frames));
    }
  }

  private static boolean removesData(NodeAction action) {
    StorageCall call = action.getCall();
    return call != null && (call.kind() == CallKind.DELETE || call.shortensFile());
  }

  private static String getRuleId(Symptom symptom) {
    return symptom.violation().rule().getId();
  }
}
