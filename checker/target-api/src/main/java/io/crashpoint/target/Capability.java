package io.crashpoint.target;

import io.crashpoint.trace.ClaimLevel;

/** An optional feature of a library. A campaign uses only the features that its target declares. */
public enum Capability {
  // Operations that steps may request

  /** {@link TargetNode#requestRead} works. */
  LINEARIZABLE_READS,

  /** {@link TargetNode#transferLeadership} works. */
  LEADERSHIP_TRANSFER,

  /** {@link TargetNode#stopNode} works. */
  CLEAN_STOP,

  /** {@link TargetNode#addLearner} and {@link TargetNode#removeLearner} work. */
  LEARNERS,

  /** {@code TargetClient.changeVoters} works. Only the claim level {@code CLIENTS} needs this. */
  CLIENT_VOTER_CHANGES,

  /** A node that was removed may be added again under the same id. */
  REJOIN_AFTER_REMOVAL,

  /** A group may have one or two voters. */
  SMALL_GROUPS,
  /**
   * A group may start with one voter, which it then keeps. Every other group has at least three.
   * {@link #SMALL_GROUPS} includes this.
   */
  SINGLE_VOTER,

  /** A command may be any bytes: none, only zeros, or those of an earlier command. */
  ARBITRARY_COMMANDS,

  // Faults that the library survives

  /** The library stops, or recovers correctly, when a storage call fails. */
  IO_ERROR_HANDLING,

  /** The library stops, or repeats the call, when the state machine throws without any effect. */
  STATE_MACHINE_ERROR_HANDLING,

  /** A node that returns with an empty disk rejoins without breaking a promise. */
  LOST_DISK_RECOVERY,

  /**
   * A node that returns with an older copy of its disk rejoins without breaking a promise. The copy
   * may be from any moment, and neither the node nor its peers are told.
   */
  DISK_ROLLBACK_RECOVERY,

  /**
   * Those two hold for several disks, if their nodes are a minority of every voter set in force
   * since the oldest of their copies. Otherwise a run loses one disk.
   */
  MINORITY_DISK_LOSS,

  /**
   * {@link Target#formatNode} syncs all that it writes. Whatever it leaves unsynced, such as the
   * name of a new directory, can then be lost in a later power loss.
   */
  DURABLE_FORMAT,

  /** The library ignores files of other programs in its directories. */
  FOREIGN_FILES,

  /** The library continues a file read that returns fewer bytes than it could. */
  SHORT_READS,

  /** The library stays safe and live when the wall clock jumps forward or backward. */
  WALL_CLOCK_JUMPS,

  /**
   * The monotonic clock may have any value, as {@link System#nanoTime} may: also a negative one.
   */
  ANY_CLOCK_ORIGIN,

  /** Any earlier message may arrive again, also after a restart of its sender or its receiver. */
  STALE_MESSAGES,

  /** A node may restart at a new IP address, to which its host name then resolves. */
  ADDRESS_CHANGES,

  // Promises that a check enforces

  /**
   * A lagging node catches up, and a voter change commits, while the leader keeps writing and
   * taking snapshots, even if a transfer outlasts many election timeouts.
   */
  PROGRESS_UNDER_LOAD,

  /** A connected majority serves clients, whichever links of the other nodes fail. */
  PROGRESS_WITH_MAJORITY,

  /**
   * Once faults have ended, a client of any voter is served, directly or through forwarding. Only
   * the claim level {@code CLIENTS} checks this.
   */
  EVERY_VOTER_SERVES,

  /**
   * Without faults, a leader stays in office, the snapshot interval takes effect, and a request for
   * a snapshot, a leadership transfer, a voter change or an online backup is carried out if it is
   * repeated, with no further write.
   */
  STEADY_STATE,

  /**
   * A node that does not stop after a failed call recovers without a restart. Otherwise the error
   * excuses a stall for the rest of that incarnation.
   */
  PROGRESS_AFTER_IO_ERROR,

  /** A leader leaves a committed joint configuration without a further request to do so. */
  AUTOMATIC_JOINT_EXIT,

  /**
   * A leader makes a node a voter only after that node has received the entries which were
   * committed when the change was requested.
   */
  CATCH_UP_BEFORE_PROMOTION,
  /** Once faults have ended, a member closes every descriptor of a file that it has deleted. */
  CLOSES_DELETED_FILES,

  /**
   * The snapshot interval bounds the entries after a node's snapshot, however often the node
   * restarts or the leader changes. A library that counts the interval from each start does not
   * have this.
   */
  BOUNDED_LOG,

  /**
   * A voter change keeps the learners that it does not name, and a request to add a voter as a
   * learner leaves it a voter.
   */
  KEEPS_MEMBERS,

  /**
   * The adapter reports {@link io.crashpoint.trace.Event.SnapshotAcknowledged} for each snapshot
   * request that succeeds.
   */
  DURABLE_SNAPSHOT_REQUESTS,

  /**
   * The adapter calls {@link OperationCallback#onRefusal} where the library rules out an effect.
   */
  DEFINITE_REFUSALS,

  /** When a clean stop completes, the library has closed all of its files. */
  STOP_CLOSES_FILES,

  /**
   * Once a clean stop has completed, the library changes no file, sends no message and does not
   * call the state machine, although its process runs on and may still call it.
   */
  STOP_ENDS_WORK;

  /** Returns whether steps or checks use this at {@code level}. Most need log indexes. */
  public boolean isUsableAt(ClaimLevel level) {
    return switch (this) {
      case CLIENT_VOTER_CHANGES, EVERY_VOTER_SERVES -> level == ClaimLevel.CLIENTS;
      case REJOIN_AFTER_REMOVAL,
          LEADERSHIP_TRANSFER,
          CLEAN_STOP,
          STOP_CLOSES_FILES,
          STOP_ENDS_WORK,
          SMALL_GROUPS,
          SINGLE_VOTER,
          IO_ERROR_HANDLING,
          PROGRESS_AFTER_IO_ERROR,
          LOST_DISK_RECOVERY,
          DURABLE_FORMAT,
          FOREIGN_FILES,
          SHORT_READS,
          WALL_CLOCK_JUMPS,
          ADDRESS_CHANGES,
          ANY_CLOCK_ORIGIN ->
          true;
      default -> level != ClaimLevel.CLIENTS;
    };
  }
}
