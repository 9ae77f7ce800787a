package io.crashpoint.simulator.cluster;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes every membership request of a group, and enforces {@link Capability#KEEPS_MEMBERS}.
 *
 * <p>A request may take effect at any later time, and may be rolled back. So once a request could
 * take a node's role away, nothing more is required of that node.
 */
public final class MembershipRequests {
  /** The voter sets that include {@code permanent}, and no node outside {@code possible}. */
  private record VoterRange(long permanent, long possible) {
    VoterRange addVoters(long voters) {
      return new VoterRange(permanent & voters, possible | voters);
    }

    boolean containsVoters(long voters) {
      return equals(addVoters(voters));
    }
  }

  private final RunContext context;
  private final ConsensusGroup group;
  private final boolean enforced;

  /** The initial voters that every request has kept. */
  private long requiredVoters;

  /** The nodes that were never voters, nor named by a request other than {@link #addLearner}. */
  private long unaffectedSpares;

  /** Those of them that a saved configuration has had as learners. */
  private long requiredLearners;

  /** The sets that the voters may be or become. */
  private VoterRange outcomes;

  /**
   * Those before the first of the latest requests, which all asked for {@link #requestedVoters}.
   */
  private VoterRange earlierOutcomes;

  private long requestedVoters;
  private long configurationIndex;

  private long savedVoters;

  /** The nodes that a request may still make voters. */
  private long pendingVoters;

  private ObjLongConsumer<ClusterNode> voterRequestListener = (leader, voters) -> {};

  MembershipRequests(RunContext context, ConsensusGroup group) {
    this.context = context;
    this.group = group;
    enforced = context.target().getTarget().getCapabilities().contains(Capability.KEEPS_MEMBERS);
    savedVoters = context.scenario().settings().getInitialVoters();
    requiredVoters = savedVoters;
    outcomes = new VoterRange(savedVoters, savedVoters);
    earlierOutcomes = outcomes;
    group.getTrace().addStateObserver(this::forgetReplacedVoters);
    unaffectedSpares = ~savedVoters;
    if (enforced) {
      group.getTrace().addStateObserver(this::observeEvent);
    }
  }

  public void setVoterRequestListener(ObjLongConsumer<ClusterNode> listener) {
    voterRequestListener = listener;
  }

  /**
   * Returns why {@link #changeVoters} would withhold {@code voters} from the leader, or null. The
   * library is not at fault for a change that it was never asked for.
   */
  public @Nullable String findWithholdingCause(long voters) {
    ClusterNode leader = group.getLeader();
    return leader == null ? null : getBudget().findWithholdingCause(group, leader, voters);
  }

  private DiskLossBudget getBudget() {
    return group.getCluster().getDiskFaults().getBudget();
  }

  /** Does nothing without a leader, or while lost disks would be no minority of {@code voters}. */
  public void changeVoters(long voters) {
    ClusterNode leader = group.getLeader();
    if (leader == null || findWithholdingCause(voters) != null) {
      return;
    }
    getBudget().recordRequest(voters);
    pendingVoters = (pendingVoters | voters) & ~group.getSavedVoters();
    voterRequestListener.accept(leader, voters);
    requiredVoters &= voters;
    unaffectedSpares &= ~voters;
    if (voters != requestedVoters) {
      requestedVoters = voters;
      earlierOutcomes = outcomes;
    }
    outcomes = outcomes.addVoters(voters);
    submitRequest(leader, voters, library -> library.changeVoters(voters));
  }

  /**
   * Returns whether {@code nodes} are a majority of every voter set that the requests since the
   * last completed change can have caused, in any order and through any intermediate sets.
   */
  public boolean isQuorumOfAnyOutcome(long nodes) {
    return Long.bitCount(outcomes.permanent() & nodes)
        > Long.bitCount(outcomes.possible() & ~nodes);
  }

  /**
   * A saved configuration that no earlier request can have caused shows that the latest request has
   * replaced them all. The newest log of any quorum of its voters holds it.
   */
  private void forgetReplacedVoters(int node, Event event) {
    if (event instanceof Event.ConfigurationApplied applied
        && applied.index() > configurationIndex) {
      configurationIndex = applied.index();
      if (group.areVotersSaved(requestedVoters)
          && !earlierOutcomes.containsVoters(requestedVoters)) {
        outcomes = new VoterRange(requestedVoters, requestedVoters);
        earlierOutcomes = outcomes;
      }
    }
  }

  /**
   * Returns why a careful operator would not yet delete the replicas on {@code nodes}, or null. A
   * peer that still counts one of them as a voter could form a quorum with its empty successor.
   */
  public @Nullable String findDeletionRefusal(long nodes) {
    TraceValidator validator = group.getValidator();
    Configuration saved = validator.getSavedConfiguration();
    long members = saved.voters() | saved.outgoingVoters() | saved.learners();
    if (members == 0 || (nodes & members) != 0) {
      return "the saved configuration " + saved + " had not removed " + NodeSet.formatNodes(nodes);
    }
    if (getBudget().hasLostDisk()) {
      return "a node had lost its disk";
    }
    if ((nodes & pendingVoters) != 0) {
      return "a requested voter change may still add " + NodeSet.formatNodes(nodes & pendingVoters);
    }
    for (ClusterNode peer : group.getCluster().getNodes()) {
      Configuration known = getKnownConfiguration(peer);
      long voters = known.voters() | known.outgoingVoters();
      if ((voters & nodes) != 0
          && NodeSet.contains(voters & ~nodes, peer.getId())
          && group.hasReplica(peer)) {
        return NodeSet.formatNode(peer.getId()) + " still had the configuration " + known;
      }
    }
    return null;
  }

  /** An initial voter that has reported no configuration yet will start with the initial one. */
  private Configuration getKnownConfiguration(ClusterNode peer) {
    Configuration reported = group.getValidator().getNodeView(peer.getId()).configuration();
    return reported.voters() == 0 && !group.getMember(peer).wasDeleted()
        ? new Configuration(context.scenario().settings().getInitialVoters(), 0, 0)
        : reported;
  }

  public void addLearner(ClusterNode leader, int node) {
    submitRequest(leader, 0, library -> library.addLearner(node));
  }

  /** The learner may be promoted before the request takes effect, and then leave as a voter. */
  public void removeLearner(ClusterNode leader, int node) {
    requiredVoters &= ~NodeSet.createSingleton(node);
    unaffectedSpares &= ~NodeSet.createSingleton(node);
    submitRequest(leader, 0, library -> library.removeLearner(node));
  }

  /** Asks {@code leader} to add those of {@code nodes} as learners that must remain voters. */
  public void addVotersAsLearners(ClusterNode leader, long nodes) {
    for (int voter : NodeSet.toArray(enforced ? nodes & requiredVoters : 0)) {
      group.getValidator().recordPrecondition(Precondition.LEARNER_REQUEST_FOR_VOTER);
      addLearner(leader, voter);
    }
  }

  private void submitRequest(ClusterNode leader, long voters, Consumer<TargetNode> request) {
    group.getValidator().recordMembershipRequest(leader.getId(), voters);
    group.submitCall(leader, request);
  }

  private void observeEvent(int node, Event event) {
    if (!(event instanceof Event.Committed || event instanceof Event.ConfigurationApplied)) {
      return;
    }
    Configuration saved = group.getValidator().getSavedConfiguration();
    if (saved.equals(Configuration.EMPTY)) {
      return;
    }
    requiredLearners &= unaffectedSpares;
    if (saved.voters() != savedVoters && requiredLearners != 0) {
      group.getValidator().recordPrecondition(Precondition.CHANGE_BESIDE_LEARNER);
    }
    reportRemoval(node, saved, "voter", requiredVoters & ~saved.voters());
    reportRemoval(node, saved, "learner", requiredLearners & ~saved.learners());
    savedVoters = saved.voters();
    requiredVoters &= saved.voters();
    requiredLearners = saved.learners() & unaffectedSpares;
  }

  private void reportRemoval(int node, Configuration saved, String role, long removedNodes) {
    if (removedNodes == 0) {
      return;
    }
    FailureCause cause =
        new FailureCause(
            "the saved configuration %s lacks the %s %s, which no request removed"
                .formatted(saved, role, NodeSet.formatNodes(removedNodes)),
            "a " + role + " was removed without a request");
    group.activateGroup();
    // The event belongs to a task of the node, which must end first.
    context
        .queue()
        .scheduleAfter(
            0,
            () ->
                group
                    .getCluster()
                    .getNode(node)
                    .failIncarnation(Event.FailureKind.REMOVED_MEMBER, incarnation -> cause));
  }
}
