package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.JOINT;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.ProtocolProfile.CommitQuorum;
import io.crashpoint.trace.ProtocolProfile.ConfigurationEffect;
import io.crashpoint.trace.ProtocolProfile.MembershipChange;
import java.util.function.Consumer;

/** Profiles and trace prefixes that several tests share. */
final class Scenarios {
  static final Configuration ABCD = new Configuration(0b1111, 0, 0);
  static final ProtocolProfile SINGLE_SERVER =
      new ProtocolProfile(
          MembershipChange.SINGLE_SERVER,
          ConfigurationEffect.ON_APPEND,
          CommitQuorum.MAJORITY,
          true);
  static final ProtocolProfile ON_APPLY =
      new ProtocolProfile(
          MembershipChange.SINGLE_SERVER,
          ConfigurationEffect.ON_APPLY,
          CommitQuorum.MAJORITY,
          false);
  static final ProtocolProfile HALF_OF_EVEN =
      new ProtocolProfile(
          MembershipChange.SINGLE_SERVER,
          ConfigurationEffect.ON_APPEND,
          CommitQuorum.HALF_OF_EVEN,
          true);

  private Scenarios() {}

  /** Index 2 holds a command that A and B saved; C ends at index 1. */
  static Script createSavedWrite() {
    return Script.createCluster().proposeCommand(A).saveEntries(A, B);
  }

  /**
   * B acknowledged the joint entry at index 2; A has a snapshot at index 4, with voters A, B and D.
   */
  static Script createRetainedVoter() {
    return Script.createCluster()
        .proposeConfiguration(A, JOINT)
        .saveEntries(A, B)
        .proposeConfiguration(A, ABD)
        .saveEntries(A, D)
        .proposeCommand(A)
        .saveEntries(A, D)
        .saveSnapshot(A);
  }

  /** A holds an uncommitted entry of term 1 at index 2; B leads term 2 with another entry there. */
  static Script createDivergedLogs(Configuration uncommitted) {
    Script script = Script.createCluster();
    return (uncommitted == null
            ? script.proposeCommand(A)
            : script.proposeConfiguration(A, uncommitted))
        .syncLog(A)
        .electLeader(B, 2, C);
  }

  /**
   * A leads term 3 and has copied its entry of term 1 at index 2 to C, while B holds one of term 2
   * there.
   */
  static Script createOldEntryOnMajority() {
    return createDivergedLogs(null)
        .electLeader(A, 3, C)
        .copyEntries(A, C, 2)
        .syncLog(C)
        .acknowledgeIndex(C, A, 2);
  }

  /** A's snapshot ends at index 2, and B acknowledged the uncommitted index 3. */
  static Script createSuffixPastSnapshot() {
    return Script.createCluster()
        .proposeCommand(A)
        .saveEntries(A, C)
        .saveSnapshot(A)
        .proposeCommand(A)
        .replicateLog(A, B);
  }

  /**
   * Restarts B in the middle of its install, with the snapshot's history as altered by {@code
   * edit}.
   */
  static Script recoverInstall(Consumer<Recovery> edit) {
    Script script = createRetainedVoter().startInstall(A, B).crashNode(B).startNode(B);
    return script.recoverNode(B, script.nodes[B].install, 4, edit);
  }
}
