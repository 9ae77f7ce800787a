package io.crashpoint.scenario.step;

import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.trace.Digests;

/**
 * Names one storage call in terms that survive shrinking, another snapshot size and a new build.
 *
 * @param incarnation counts the node's starts, from 1
 * @param role the file's role, or "#" and the hexadecimal {@link #hashRole} of it, as a seed holds
 *     it
 * @param occurrence counts the incarnation's calls with this phase, role and kind, from 1
 */
public record CallAddress(
    int node, int incarnation, Phase phase, String role, CallKind call, int occurrence) {
  /** Returns the 16-bit hash by which roles are compared. */
  public static int hashRole(String role) {
    return role.startsWith("#")
        ? Integer.parseInt(role.substring(1), 16)
        : (int) (Digests.combine(0, role.hashCode()) & 0xffff);
  }

  /**
   * Returns an alias of the first call after the recovery of {@code incarnation}, whose own address
   * a probe cannot know. It collides with no address in a seed, because no search places a fault at
   * a stat.
   */
  public static CallAddress createRecoveryEnd(int node, int incarnation) {
    return new CallAddress(node, incarnation, Phase.RECOVERY, "end-of-recovery", CallKind.STAT, 1);
  }

  public CallAddress withOccurrence(int otherOccurrence) {
    return new CallAddress(node, incarnation, phase, role, call, otherOccurrence);
  }

  /** Returns whether {@code other} has the same node, phase, role and call kind. */
  public boolean isSameSite(CallAddress other) {
    return node == other.node
        && phase == other.phase
        && call == other.call
        && hashRole(role) == hashRole(other.role);
  }

  /** Unlike {@link #equals}, this matches a role with the hash that a seed holds of it. */
  public boolean isSameCall(CallAddress other) {
    return occurrence == other.occurrence && incarnation == other.incarnation && isSameSite(other);
  }

  /** Returns whether a pending fault with this address is due at the call {@code other}. */
  public boolean matchesCall(CallAddress other) {
    if (call != CallKind.STAT || !isSameCall(createRecoveryEnd(other.node, other.incarnation))) {
      return isSameCall(other);
    }
    return other.phase != Phase.RECOVERY && other.isJdkIndependent();
  }

  /**
   * Returns whether this names the same call on every JDK: the reads and stats that a Files method
   * makes differ.
   */
  public boolean isJdkIndependent() {
    return call != CallKind.STAT && (call != CallKind.READ || occurrence == 1);
  }

  /** Returns the call without node and incarnation, such as "install: rename snapshot #1". */
  public String formatCall() {
    return ValueType.formatName(phase)
        + ": "
        + ValueType.formatName(call)
        + " "
        + role
        + " #"
        + occurrence;
  }
}
