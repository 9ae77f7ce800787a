package io.crashpoint.triage.attribution;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.CodeLocation;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A storage call or an event of one node, with the stack that made it. */
final class NodeAction {

  private final LoadedTarget target;
  private final String name;
  private final Class<?> eventType;
  private final @Nullable StorageCall call;
  private final @Nullable CallAddress address;
  private final long eventIndex;
  private final String role;
  private final Throwable stack;

  private NodeAction(
      LoadedTarget target,
      String name,
      Class<?> eventType,
      @Nullable StorageCall call,
      @Nullable CallAddress address,
      String role,
      Throwable stack,
      long eventIndex) {
    this.role = role;
    this.stack = stack;
    this.address = address;
    this.eventIndex = eventIndex;
    this.target = target;
    this.name = name;
    this.eventType = eventType;
    this.call = call;
  }

  /** Captures the current stack, which is about to make the call of {@code point}. */
  static NodeAction captureCall(LoadedTarget target, CrashPoint point, long eventIndex) {
    return createCall(
        target, point.call(), point.address(), point.address().role(), new Throwable(), eventIndex);
  }

  /** A tool's call has no address, since it is no crash point of a node. */
  static NodeAction createCall(
      LoadedTarget target,
      StorageCall call,
      @Nullable CallAddress address,
      String role,
      Throwable stack,
      long eventIndex) {
    String name = ValueType.formatName(call.kind()) + " of " + role;
    return new NodeAction(
        target, name, Event.StorageCalled.class, call, address, role, stack, eventIndex);
  }

  /** Captures the current stack, which reports {@code event}. */
  static NodeAction captureEvent(LoadedTarget target, Event event, long eventIndex) {
    return new NodeAction(
        target, nameEvent(event), event.getClass(), null, null, "", new Throwable(), eventIndex);
  }

  private static String nameEvent(Event event) {
    if (event instanceof Event.MessageSent sent) {
      return "sending of " + ValueType.formatName(sent.message().kind());
    }

    return event
            .getClass()
            .getSimpleName()
            .replaceAll("(?<=.)([A-Z])", "-$1")
            .toLowerCase(Locale.ROOT)
        + (event instanceof Event.Claim ? " claim" : " event");
  }

  /** Returns a phrase such as "rename of hard-state.tmp" or "log-durable claim". */
  String getName() {
    return name;
  }

  /** Returns a phrase such as "rename of hard-state.tmp in HardStateFile.save". */
  String formatKey() {
    return name + formatSite();
  }

  @Nullable StorageCall getCall() {
    return call;
  }

  /** Returns whether this is a call of a recovery. */
  boolean isInRecovery() {
    return address != null && address.phase() == Phase.RECOVERY;
  }

  /** This must be a call of a node. */
  CallAddress getAddress() {
    return Objects.requireNonNull(address);
  }

  long getEventIndex() {
    return eventIndex;
  }

  boolean hasSiteOf(NodeAction other) {
    return name.equals(other.name) && formatSite().equals(other.formatSite());
  }

  /** Returns whether both are calls on one path. Many files can have one role. */
  boolean hasFileOf(NodeAction other) {
    return call != null && other.call != null && call.path().equals(other.call.path());
  }

  /** Returns whether both have one site and, if they are calls, the same path and byte range. */
  boolean isRepetitionOf(NodeAction other) {
    return hasSiteOf(other)
        && (call == null
            || (other.call != null
                && hasFileOf(other)
                && call.offset() == other.call.offset()
                && call.length() == other.call.length()));
  }

  boolean isSending() {
    return eventType == Event.MessageSent.class;
  }

  boolean isCall(CallKind... kinds) {
    return call != null && List.of(kinds).contains(call.kind());
  }

  /** Returns the role of the call's file; empty for an event. */
  String getRole() {
    return role;
  }

  List<CodeLocation> listFrames() {
    return listLibraryFrames(target, List.of(stack.getStackTrace()));
  }

  static List<CodeLocation> listLibraryFrames(LoadedTarget target, List<StackTraceElement> stack) {
    return stack.stream()
        .filter(frame -> target.isLibraryClass(frame.getClassName()))
        .map(CodeLocation::convertFrame)
        .toList();
  }

  /**
   * Returns the innermost frame of the library that is not static, or else the innermost. Static
   * helpers serve unrelated code, and further callers vary from run to run.
   */
  Optional<CodeLocation> findSite() {
    List<CodeLocation> frames = listFrames();
    return frames.stream()
        .filter(
            frame ->
                !target.getLibraryCode().getMethod(frame.formatTopLevelMethod()).isStatic()
                    && !frame.method().contains("$"))
        .findFirst()
        .or(() -> frames.stream().findFirst());
  }

  /** Returns " in Class.method", or an empty string without a site. */
  String formatSite() {
    return findSite().map(site -> " in " + site.formatMethod()).orElse("");
  }

  Cause.Stack createStack(String label, Cause.StackKind kind) {
    return new Cause.Stack(label + ": " + name, kind, eventIndex, listFrames());
  }
}
