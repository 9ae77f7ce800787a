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
    return Script.createCluster().write(A).save(A, B);
  }

  /**
   * B acknowledged the joint entry at index 2; A has a snapshot at index 4, with voters A, B and D.
   */
  static Script createRetainedVoter() {
    return Script.createCluster()
        .change(A, JOINT)
        .save(A, B)
        .change(A, ABD)
        .save(A, D)
        .write(A)
        .save(A, D)
        .saveSnapshot(A);
  }

  /** A holds an uncommitted entry of term 1 at index 2; B leads term 2 with another entry there. */
  static Script createDivergedLogs(Configuration uncommitted) {
    Script script = Script.createCluster();
    return (uncommitted == null ? script.write(A) : script.change(A, uncommitted))
        .sync(A)
        .elect(B, 2, C);
  }

  /**
   * A leads term 3 and has copied its entry of term 1 at index 2 to C, while B holds one of term 2
   * there.
   */
  static Script createOldEntryOnMajority() {
    return createDivergedLogs(null)
        .elect(A, 3, C)
        .copyEntries(A, C, 2)
        .sync(C)
        .acknowledge(C, A, 2);
  }

  /** A's snapshot ends at index 2, and B acknowledged the uncommitted index 3. */
  static Script createSuffixPastSnapshot() {
    return Script.createCluster().write(A).save(A, C).saveSnapshot(A).write(A).replicate(A, B);
  }

  /**
   * Restarts B in the middle of its install, with the snapshot's history as altered by {@code
   * edit}.
   */
  static Script recoverInstall(Consumer<Recovery> edit) {
    Script script = createRetainedVoter().startInstall(A, B).crash(B).start(B);
    return script.recover(B, script.nodes[B].install, 4, edit);
  }
}
