package io.crashpoint.triage.attribution;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.model.Rule;
import io.crashpoint.scenario.step.ValueType;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.CodeLocation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats the summary and the signature of one cause. */
final class CauseBuilder {

  private final NodeHistory history;

  private final List<String> keyParts = new ArrayList<>();

  private final List<Cause.Stack> stacks = new ArrayList<>();

  CauseBuilder(NodeHistory history) {
    this.history = history;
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
    keyParts.add(
        (origin == null ? kind + " of " + role : origin.formatKey())
            + (afterRestart ? " before a restart" : ""));
    if (origin != null) {
      addCall("unsynced", origin);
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
    String sync =
        callKind == CallKind.WRITE || callKind == CallKind.TRUNCATE
            ? "a sync of the file"
            : "a directory sync";
    return createCause(
            "unsynced-" + kind,
            "A power loss can undo the %s of %s%s, which is not synced before %s%s."
                .formatted(
                    kind,
                    role,
                    origin == null ? " by formatting or through a mapping" : "",
                    reliance == null ? "the node relies on it" : "the " + reliance.getName(),
                    afterRestart ? " that follows a restart" : ""),
            afterRestart ? sync + " in the recovery" : sync + " after this " + kind)
        .withUnsyncedRole(role);
  }

  /**
   * A crash shows {@code symptom} from {@code start} on, and nothing at the checkpoint before.
   *
   * @param ioError the earlier failed call that the window needs, or null
   */
  Cause createWindow(
      Checkpoint start, NodeAction action, Symptom symptom, @Nullable NodeAction ioError) {

    if (ioError != null && history.isShortWrite(ioError) && !ioError.listSite().isEmpty()) {
      return createShortWrite(ioError, symptom);
    }
    if (ioError != null) {
      // One handler in a recovery often catches the errors of many calls, and then removes data.
      boolean anyError =
          ioError.isInRecovery()
              && action.isCall(CallKind.DELETE, CallKind.TRUNCATE)
              && !ioError.formatSite().equals(action.formatSite());
      keyParts.add(anyError ? "error in recovery" : "error on " + ioError.getRole());
      stacks.add(ioError.createStack("failed", Cause.StackKind.FAULT));

      addAction("then", action);
      return createCause(
          Cause.MISHANDLED_ERROR,
          "After the failed %s, the node goes on to the %s, from which on a crash breaks %s."
              .formatted(ioError.getName(), action.getName(), getRuleId(symptom)),
          "a crash before the " + action.getName());
    }
    addAction("opens the window", action);
    NodeAction request = start.request();
    if (action.isCall(CallKind.DELETE, CallKind.TRUNCATE)) {
      // What recovery makes of the missing data varies; who asked for its removal does not.
      if (request != null) {
        stacks.add(request.createStack("requested by", Cause.StackKind.ACTION));
      }
      if (request != null && request.getName().startsWith("install")) {
        keyParts.add("during an install");
      }
    } else {
      addSymptom(symptom);
    }
    return action.getCall() == null
        ? createCause(
            "false-claim",
            "The disk does not hold what the %s promises, so a crash after it breaks %s."
                .formatted(action.getName(), getRuleId(symptom)),
            "a crash before the " + action.getName())
        : createCause(
            "crash-window",
            "A crash right after the %s leaves a disk whose recovery breaks %s."
                .formatted(action.getName(), getRuleId(symptom)),
            "a crash before the " + action.getName());
  }

  /** Whichever {@code action} first relies on the bytes that {@code sync} has discarded. */
  Cause createFailedSync(NodeAction sync, Checkpoint start, NodeAction action, Symptom symptom) {
    boolean afterRestart = sync.getAddress().incarnation() != start.incarnation();
    keyParts.add("failed sync of " + sync.getRole());
    keyParts.add(afterRestart ? "before a restart" : sync.formatSite());

    stacks.add(sync.createStack("failed", Cause.StackKind.FAULT));
    stacks.add(action.createStack("relies on it", Cause.StackKind.RELIANCE));
    return createCause(
        Cause.MISHANDLED_ERROR,
        "The failed %s discards written bytes, on which the %s%s relies, so a crash breaks %s."
            .formatted(
                sync.getName(),
                action.getName(),
                afterRestart ? " that follows a restart" : "",
                getRuleId(symptom)),
        "keeping the discarded bytes");
  }

  /** The method that ignores a byte count is the bug, whichever file it writes. */
  private Cause createShortWrite(NodeAction write, Symptom symptom) {
    CodeLocation caller = write.listSite().get(0);
    keyParts.add("short write in " + caller.formatMethod());

    stacks.add(write.createStack("failed", Cause.StackKind.FAULT));
    return createCause(
        Cause.MISHANDLED_ERROR,
        "The rest of a short %s is never written, so a later recovery breaks %s."
            .formatted(write.getName(), getRuleId(symptom)),
        "a crash before the data is used");
  }

  /** The recovery that met {@code ioError} passes without it. */
  Cause createRecoveryError(NodeAction ioError, Symptom symptom) {
    keyParts.add("recovery");

    addAction("failed", ioError);
    return createCause(
        Cause.MISHANDLED_ERROR,
        "Recovery goes on after the failed %s, and breaks %s."
            .formatted(ioError.getName(), getRuleId(symptom)),
        "the same recovery without the error");
  }

  /** No change of a crash removes {@code symptom}. */
  Cause createProtocolCause(Symptom symptom) {
    NodeAction offender = history.getOffendingAction();
    NodeAction change =
        symptom.violation().rule() == Rule.WRONG_VOTERS ? history.getLastHistoryChange() : null;
    // The change tells the bugs apart; the sub-case depends on which voters it happened to leave.
    if (change == null) {
      addSymptom(symptom);
    }

    String summary = "The node breaks %s; no repair was found.";
    if (!history.getFailureFrames().isEmpty()) {
      summary =
          "An exception in " + history.getFailureFrames().get(0).formatMethod() + " breaks %s.";
    } else if (offender != null
        && !offender.listSite().isEmpty()
        && symptom.failureSite().isEmpty()) {
      // Wrong voters show at whichever message the node sends next.
      if (symptom.violation().rule() != Rule.WRONG_VOTERS) {
        keyParts.add(offender.formatSite());
      }
      stacks.add(offender.createStack("offending", Cause.StackKind.ACTION));
      summary = "The " + offender.getName() + " breaks %s; no repair was found.";
    }
    if (change != null) {
      keyParts.add("after " + change.getName());

      stacks.add(change.createStack("last change of its history", Cause.StackKind.ACTION));
    }

    return createCause(getRuleId(symptom), summary.replace("%s", getRuleId(symptom)), "");
  }

  private void addSymptom(Symptom symptom) {
    keyParts.add(symptom.formatKey());
  }

  private void addAction(String label, NodeAction action) {
    keyParts.add(action.formatKey());
    addCall(label, action);
  }

  /**
   * A queued helper often renames what another class wrote; the creation of the file names that.
   */
  private void addCall(String label, NodeAction action) {
    NodeAction creation = history.getOrigins().findCreation(action);
    keyParts.add(action.formatSite());

    stacks.add(action.createStack(label, Cause.StackKind.ACTION));
    if (creation != null && action.hasShortStack()) {
      keyParts.add(creation.formatSite());
    }
    if (creation != null) {
      stacks.add(creation.createStack("its file", Cause.StackKind.ACTION));
    }
  }

  private Cause createCause(String kind, String summary, String repair) {

    if (!history.getFailureFrames().isEmpty()) {
      stacks.add(
          new Cause.Stack(
              "exception",
              repair.isEmpty() ? Cause.StackKind.ACTION : Cause.StackKind.DETECTION,
              history.getEventCount() - 1,
              history.getFailureFrames()));
    }
    return new Cause(
        kind + ": " + String.join("; ", keyParts), summary, repair, "", List.copyOf(stacks));
  }

  private static String getRuleId(Symptom symptom) {
    return symptom.violation().rule().getId();
  }
}
