package io.crashpoint.raft;

/** A node's role in its current term. A learner is a follower that never campaigns. */
public enum Role {
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
