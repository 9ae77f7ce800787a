package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.JOINT;

import io.crashpoint.model.ModelSearch.Bounds;
import io.crashpoint.model.ModelSearch.Mode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Proposes the legal and illegal steps of a {@link ModelSearch}. */
record SearchSteps(Bounds bounds) {
  record Step(String name, int node, int argument, Consumer<Script> action) {}

  List<Step> listSteps(Script script, int crashCount) {
    List<Step> steps = new ArrayList<>();
    for (int node = 0; node < bounds.nodeCount(); node++) {
      if (bounds.mode() != Mode.COMPETING_CHANGES || node <= B) {
        addElections(steps, script, node);
      }
      addLocalSteps(steps, script.nodes[node], node);
      if (bounds.mode() == Mode.VOTE_REPLACEMENT) {
        addVoteReplacements(steps, script.nodes[node], node);
      }
      if (script.nodes[node].leader && bounds.mode() == Mode.COMPETING_CHANGES) {
        addCompetingChanges(steps, script, node);
      } else if (script.nodes[node].leader) {
        addLeaderSteps(steps, script, node);
      }
      if (crashCount < bounds.maxCrashCount() && bounds.rollback()) {
        addRollbacks(steps, script.nodes[node], node);
      } else if (crashCount < bounds.maxCrashCount()) {
        addCrashes(steps, script, node);
      }
    }
    return steps;
  }

  private void addElections(List<Step> steps, Script script, int node) {
    for (int term = Math.max(2, (int) script.nodes[node].term + 1);
        term <= bounds.maxTerm();
        term++) {
      for (int voters = 0; voters < 1 << bounds.nodeCount(); voters++) {
        int[] voterIds = NodeSet.toArray(voters);
        int newTerm = term;
        if (!NodeSet.contains(voters, node)) {
          steps.add(
              new Step("elect", node, voters, next -> next.electLeader(node, newTerm, voterIds)));
        }
      }
    }
  }

  private static void addLocalSteps(List<Step> steps, ScriptNode state, int node) {
    int lastIndex = state.log.size();
    if (lastIndex > state.commitIndex && state.leader) {
      IntStream.rangeClosed(state.commitIndex + 1, lastIndex)
          .forEach(
              index ->
                  steps.add(
                      new Step(
                          "commit",
                          node,
                          index,
                          next -> next.syncLog(node).commitIndex(node, index))));
    } else if (lastIndex > state.commitIndex && state.install == null) {
      steps.add(
          new Step(
              "truncate",
              node,
              lastIndex,
              next -> next.truncateLog(node, lastIndex).updateConfiguration(node)));
    }
    if (state.install != null) {
      steps.add(
          new Step(
              "finishInstall",
              node,
              1,
              next -> next.finishInstall(node, true).updateConfiguration(node)));
      steps.add(
          new Step(
              "finishInstall",
              node,
              0,
              next -> next.finishInstall(node, false).updateConfiguration(node)));
    }
  }

  private void addVoteReplacements(List<Step> steps, ScriptNode state, int node) {
    IntStream.range(NodeSet.NO_NODE, bounds.nodeCount())
        .filter(candidate -> state.votedFor != NodeSet.NO_NODE && candidate != state.votedFor)
        .forEach(
            candidate ->
                steps.add(
                    new Step(
                        candidate == NodeSet.NO_NODE ? "eraseVote" : "replaceVote",
                        node,
                        candidate,
                        next -> next.storeVote(node, state.term, candidate))));
    if (state.term < bounds.maxTerm()) {
      steps.add(new Step("campaign", node, 0, next -> next.storeVote(node, state.term + 1, node)));
    }
  }

  /** A removes D, and B removes C. */
  private void addCompetingChanges(List<Step> steps, Script script, int leader) {
    ScriptNode state = script.nodes[leader];
    Configuration target = leader == A ? ABC : ABD;
    var joint = new Configuration(target.voters(), Scenarios.ABCD.voters(), 0);
    if (state.configuration.equals(Scenarios.ABCD) || state.configuration.equals(joint)) {
      steps.add(
          new Step("changeToNew", leader, 0, next -> next.proposeConfiguration(leader, target)));
    }
    if (state.configuration.equals(Scenarios.ABCD)) {
      steps.add(
          new Step(
              state.commitIndex == 0 ? "changeToJointBeforeCommit" : "changeToJoint",
              leader,
              0,
              next -> next.proposeConfiguration(leader, joint)));
    }
    IntStream.range(0, bounds.nodeCount())
        .filter(follower -> follower != leader && script.nodes[follower].term <= state.term)
        .forEach(
            follower ->
                steps.add(
                    new Step(
                        "replicate",
                        leader,
                        follower,
                        next -> next.replicateLog(leader, follower))));
  }

  private void addLeaderSteps(List<Step> steps, Script script, int leader) {
    ScriptNode state = script.nodes[leader];
    if (bounds.nodeCount() > D && !state.configuration.equals(ABD)) {
      steps.add(new Step("changeToNew", leader, 0, next -> next.proposeConfiguration(leader, ABD)));
    }
    if (bounds.nodeCount() > D && state.configuration.equals(ABC)) {
      steps.add(
          new Step("changeToJoint", leader, 0, next -> next.proposeConfiguration(leader, JOINT)));
    }
    boolean snapshotTaken =
        Arrays.stream(script.nodes)
            .anyMatch(node -> node.snapshotIndex > 0 || node.install != null);
    for (int index = 0; index < bounds.nodeCount(); index++) {
      int follower = index;
      if (follower != leader
          && script.nodes[follower].install == null
          && script.nodes[follower].term <= state.term) {
        steps.add(
            new Step("replicate", leader, follower, next -> next.replicateLog(leader, follower)));
        steps.add(
            new Step(
                "acknowledgeUnsynced",
                leader,
                follower,
                next ->
                    next.receiveEntries(leader, follower)
                        .acknowledgeIndex(follower, leader, state.log.size())));
        if (follower == B) {
          steps.add(
              new Step("receive", leader, follower, next -> next.receiveEntries(leader, follower)));
        }
        if (follower == B && !snapshotTaken && state.commitIndex > 0) {
          steps.add(
              new Step(
                  "startInstall",
                  leader,
                  follower,
                  next -> next.saveSnapshot(leader).startInstall(leader, follower)));
        }
      }
    }
  }

  /**
   * Proposes each prefix of the log and the incoming snapshot, each also with a wrong voter set or
   * a hole.
   */
  private static void addCrashes(List<Step> steps, Script script, int node) {
    ScriptNode state = script.nodes[node];
    Configuration other = state.configuration.equals(ABC) ? ABD : ABC;
    for (int index = state.snapshotIndex; index <= state.log.size(); index++) {
      int lastIndex = index;
      steps.add(
          new Step(
              "recoverLog",
              node,
              index,
              next -> next.crashNode(node).startNode(node).recoverNode(node, lastIndex)));
    }
    steps.add(
        new Step(
            "recoverOtherVoters",
            node,
            0,
            next -> next.restartNode(node, recovery -> recovery.configuration = other)));
    if (state.install != null) {
      int index = state.install.size();
      steps.add(
          new Step(
              "recoverSnapshot",
              node,
              index,
              next ->
                  next.crashNode(node)
                      .startNode(node)
                      .recoverNode(node, state.install, index, recovery -> {})));
      steps.add(
          new Step(
              "recoverSnapshotAndOldLog",
              node,
              index,
              next ->
                  next.crashNode(node)
                      .startNode(node)
                      .recoverNode(
                          node,
                          state.install,
                          index,
                          recovery -> recovery.retainLogFrom(1).entries = state.log)));
    }
  }

  /** Proposes each prefix of the log with each term that it may have had. */
  private static void addRollbacks(List<Step> steps, ScriptNode state, int node) {
    for (int index = 0; index <= state.log.size(); index++) {
      int lastIndex = index;
      long firstTerm = index == 0 ? 0 : state.log.get(index - 1).term();
      LongStream.rangeClosed(firstTerm, state.term)
          .forEach(
              term ->
                  steps.add(
                      new Step(
                          "rollBack",
                          node,
                          lastIndex,
                          next -> next.rollBackDisk(node, term, lastIndex))));
    }
  }
}
