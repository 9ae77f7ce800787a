package io.crashpoint.scenario.step;

import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Takes a run past a frequent finding, or omits a fault in a trial of the attribution. Except for
 * an allowed failure, a mask changes only the faults and the traffic, so every rule applies to the
 * masked run.
 */
public record Mask(Kind kind, long key) implements Comparable<Mask> {
  /** What a mask does to that which {@code key} identifies. */
  public enum Kind {
    /** Cancels the fault at one storage call. */
    SKIP_FAULT,
    /** Makes the failures at one site legal. Only a finding file of release 0.2.0 has it. */
    ALLOW_FAILURE,
    /** A power loss keeps the unsynced writes and names of the files with one role. */
    SYNC_FILES,
    /** No storage call of one node fails in one phase. */
    SKIP_ERRORS,
    /** Cancels the crashes and clean stops of one incarnation. */
    SKIP_RESTARTS,
    /** Kills one node at one instant. Only a finding file of release 0.2.0 has it. */
    KILL_NODE,
    /** From one storage call on, no mask listed before this one changes the faults of its node. */
    UNMASK_NODE,

    /** No fault is injected at one kind of call on the files with one role. */
    SKIP_FILE_FAULTS,
    /** No thread of one incarnation is preempted. */
    SKIP_PREEMPTIONS,
    /** The closed-loop clients only write. Steps and checks still read. */
    SKIP_READS
  }

  public static final Mask SKIPPED_READS = new Mask(Kind.SKIP_READS, 0);

  public static Mask createSkippedFileFaults(CallAddress address) {
    return createHashed(
        Kind.SKIP_FILE_FAULTS,
        LongStream.of(CallAddress.hashRole(address.role()), address.call().ordinal()));
  }

  /**
   * Returns those of {@code masks} that apply from {@code address} on. An unmasking does not end
   * the masks after it, which a trial has added to omit a fault. It is called for each storage
   * call.
   */
  public static List<Mask> listRemainingMasks(List<Mask> masks, CallAddress address) {
    for (int index = masks.size() - 1; index >= 0; index--) {
      if (masks.get(index).kind == Kind.UNMASK_NODE
          && masks.get(index).equals(createUnmasking(address))) {
        return masks.subList(index + 1, masks.size());
      }
    }
    return masks;
  }

  public static Mask createSkippedFault(CallAddress address) {
    return createAtCall(Kind.SKIP_FAULT, address);
  }

  public static Mask createUnmasking(CallAddress address) {
    return createAtCall(Kind.UNMASK_NODE, address);
  }

  private static Mask createAtCall(Kind kind, CallAddress address) {
    // With a mask of kind UNMASK_NODE, each storage call computes this, so it uses no stream.
    long key = Digests.combine(Digests.combine(0, address.node()), address.incarnation());
    key = Digests.combine(key, address.phase().ordinal());
    key = Digests.combine(key, CallAddress.hashRole(address.role()));
    key = Digests.combine(key, address.call().ordinal());
    return new Mask(kind, Digests.combine(key, address.occurrence()));
  }

  /** {@code failureSite} names an exception and the method that threw it. */
  public static Mask createAllowedFailure(String failureSite) {
    return createHashed(Kind.ALLOW_FAILURE, failureSite.chars().asLongStream());
  }

  public static Mask createSyncedFiles(String role) {
    return createHashed(Kind.SYNC_FILES, role.chars().asLongStream());
  }

  public static Mask createSkippedErrors(int node, Phase phase) {
    return createHashed(Kind.SKIP_ERRORS, LongStream.of(node, phase.ordinal()));
  }

  public static Mask createSkippedPreemptions(int node, int incarnation) {
    return createHashed(Kind.SKIP_PREEMPTIONS, LongStream.of(node, incarnation));
  }

  public static Mask createSkippedRestarts(int node, int incarnation) {
    return createHashed(Kind.SKIP_RESTARTS, LongStream.of(node, incarnation));
  }

  public static Mask createKill(int node, long timeMicros) {
    return new Mask(Kind.KILL_NODE, timeMicros * NodeSet.MAX_NODE_COUNT + node);
  }

  private static Mask createHashed(Kind kind, LongStream parts) {
    return new Mask(kind, parts.reduce(0, Digests::combine));
  }

  /** Returns the node of a {@link Kind#KILL_NODE}. */
  public int decodeNode() {
    return Math.floorMod(key, NodeSet.MAX_NODE_COUNT);
  }

  /** Returns the virtual time of a {@link Kind#KILL_NODE}. */
  public long decodeTimeMicros() {
    return key / NodeSet.MAX_NODE_COUNT;
  }

  /** Parses the result of {@link #toString}; throws {@link IllegalArgumentException} otherwise. */
  public static Mask parse(String text) {
    for (Kind kind : Kind.values()) {
      String prefix = ValueType.formatName(kind) + "-";
      if (text.matches("(?i)" + prefix + "[0-9a-f]{16}")) {
        return new Mask(kind, HexFormat.fromHexDigitsToLong(text.substring(prefix.length())));
      }
    }
    throw new IllegalArgumentException(
        "expected one of %s, a hyphen and 16 hexadecimal digits, but found '%s'"
            .formatted(Arrays.stream(Kind.values()).map(ValueType::formatName).toList(), text));
  }

  @Override
  public int compareTo(Mask other) {
    return kind == other.kind ? Long.compare(key, other.key) : kind.compareTo(other.kind);
  }

  @Override
  public String toString() {
    return ValueType.formatName(kind) + "-" + HexFormat.of().toHexDigits(key);
  }
}
