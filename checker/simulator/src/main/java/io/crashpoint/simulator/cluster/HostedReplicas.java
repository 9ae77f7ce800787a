package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.network.Packet;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.HostProcess;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.ExpectedReplica;
import io.crashpoint.simulator.run.ExpectedReplica.Presence;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.target.GroupHost;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one node in a run with several groups, and the operator who repeats each creation
 * and deletion until the host has completed it.
 *
 * <p>A group's trace shows a replica as a node of its own, which starts when the host opens it and
 * is killed when its deletion is requested.
 */
final class HostedReplicas implements NodeReplicas, HostProcess.Catalog {
  private static final List<Phase> PHASES_BY_RARITY =
      List.of(Phase.RECOVERY, Phase.INSTALL, Phase.LEADER, Phase.FOLLOWER);
  private static final GroupTrace[] NO_TRACES = {};

  /** The replica of one group number. */
  private static final class Slot {
    /** The member that {@link #presence} refers to. */
    GroupMember member;

    Presence presence = Presence.ABSENT;

    /** The member to create once the slot is absent. */
    @Nullable GroupMember nextMember;

    boolean requestInFlight;
    long requestNumber;

    Slot(GroupMember member) {
      this.member = member;
    }

    boolean isFinished() {
      return presence == Presence.PRESENT || (presence == Presence.ABSENT && nextMember == null);
    }
  }

  private final Cluster cluster;
  private final ClusterNode node;
  private final Recorder recorder;
  private final boolean survivesLostDisk;
  private final @Nullable Slot[] slotsByNumber = new Slot[Groups.MAX_GROUP_COUNT];
  private final List<Slot> slots = new ArrayList<>();
  private final List<GroupMember> members = new ArrayList<>();
  private @Nullable HostProcess host;
  private @Nullable GroupMember latestMember;
  private @Nullable GroupMember violatingMember;
  private boolean stopping;
  private boolean replicaDeleted;
  private long requestCount;

  /** Requests wait for the end of the host's recovery, which then runs as it does in a probe. */
  private boolean acceptingRequests;

  HostedReplicas(RunContext context, Cluster cluster, Recorder recorder, ClusterNode node) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.node = node;
    survivesLostDisk =
        context.target().getTarget().getCapabilities().contains(Capability.LOST_DISK_RECOVERY);
  }

  @Override
  public void addMember(GroupMember member) {
    int number = member.getGroup().getNumber();
    if (slotsByNumber[number] == null) {
      Slot slot = new Slot(member);
      slotsByNumber[number] = slot;
      slots.add(slot);
    }
  }

  private Slot getSlot(int groupNumber) {
    return Objects.requireNonNull(slotsByNumber[groupNumber]);
  }

  void requestCreation(GroupMember member) {
    if (!isRequested(member)) {
      Slot slot = getSlot(member.getGroup().getNumber());
      slot.nextMember = member;
      sendRequest(slot);
    }
  }

  void requestDeletion(GroupMember member) {
    Slot slot = getSlot(member.getGroup().getNumber());
    if (slot.nextMember == member) {
      slot.nextMember = null;
    } else if (isRequested(member)) {
      slot.presence = Presence.DELETING;
      if (members.remove(member) && node.isRunning()) {
        recorder.recordBoundary(
            member.getGroup().getTrace(), node.getId(), new Event.Crashed(false));
      }
      member.detachReplica();
      handleRecovery();
      sendRequest(slot);
    }
  }

  /** Returns whether the latest request for {@code member} was its creation. */
  boolean isRequested(GroupMember member) {
    Slot slot = getSlot(member.getGroup().getNumber());
    return slot.nextMember == member
        || (slot.member == member
            && (slot.presence == Presence.CREATING || slot.presence == Presence.PRESENT));
  }

  /** Returns whether the host has completed each request for {@code groupNumber}. */
  boolean isFinished(int groupNumber) {
    return getSlot(groupNumber).isFinished();
  }

  /**
   * Returns whether the host must have no replica of {@code groupNumber}, and has no request for
   * one.
   */
  boolean isAbsent(int groupNumber) {
    Slot slot = findSlot(groupNumber);
    return slot == null || (slot.presence == Presence.ABSENT && slot.nextMember == null);
  }

  /** Returns whether the host has completed a deletion in this run. */
  boolean hasDeletedReplica() {
    return replicaDeleted;
  }

  /** Returns whether the host has completed every request. */
  boolean isFinished() {
    return slots.stream().allMatch(Slot::isFinished);
  }

  /** Returns the trace for the oldest pending request, which may block later ones, or null. */
  @Nullable GroupTrace findPendingTrace() {
    return slots.stream()
        .filter(slot -> !slot.isFinished())
        .min(Comparator.comparingLong(slot -> slot.requestNumber))
        .map(slot -> slot.presence == Presence.ABSENT ? slot.nextMember : slot.member)
        .map(member -> member.getGroup().getTrace())
        .orElse(null);
  }

  private void sendRequest(Slot slot) {
    HostProcess current = host;
    if (current == null
        || !acceptingRequests
        || !node.isRunning()
        || stopping
        || slot.requestInFlight
        || slot.isFinished()) {
      return;
    }
    if (slot.presence == Presence.ABSENT) {
      slot.member = Objects.requireNonNull(slot.nextMember);
      slot.nextMember = null;
      slot.presence = Presence.CREATING;
    }
    slot.requestInFlight = true;
    slot.requestNumber = ++requestCount;
    boolean creation = slot.presence == Presence.CREATING;
    int number = slot.member.getGroup().getNumber();
    current.submitCall(
        adapter ->
            (creation
                    ? adapter.createReplica(number, slot.member.wasDeleted())
                    : adapter.deleteReplica(number))
                .whenComplete(
                    (result, failure) -> finishRequest(current, slot, creation, failure)));
  }

  private void finishRequest(
      HostProcess requested, Slot slot, boolean creation, @Nullable Throwable failure) {
    // A stop may cancel a request, which the next incarnation then gets.
    if (!requested.getIncarnation().isAlive() || (stopping && failure != null)) {
      return;
    }
    int number = slot.member.getGroup().getNumber();
    if (failure != null || (creation && !requested.isOpen(number))) {
      requested.reportFailure(
          Objects.requireNonNullElseGet(
              failure, () -> new IllegalStateException("createReplica did not open a replica")));
      return;
    }
    slot.requestInFlight = false;
    if (!creation) {
      slot.presence = Presence.ABSENT;
      slot.member.recordDeletion(cluster.getNetwork().createMessageId());
      requested.recordDeletion(number);
      replicaDeleted = true;
    } else if (slot.presence == Presence.CREATING) {
      slot.presence = Presence.PRESENT;
    }
    if (!slot.isFinished()) {
      cluster.scheduleTask(() -> sendRequest(slot));
    }
  }

  @Override
  public DiskImage formatDisk(RunContext nodeContext) {
    return DiskImage.EMPTY;
  }

  /** The operator creates the replicas again, on the empty disk. */
  void handleDiskLoss() {
    for (Slot slot : slots) {
      slot.member.recordDeletion(cluster.getNetwork().createMessageId());
      if (slot.presence == Presence.PRESENT) {
        slot.presence = Presence.CREATING;
      }
    }
  }

  @Override
  public void createReplicas(RunContext nodeContext, Incarnation incarnation) {
    host = new HostProcess(nodeContext, incarnation, this);
    members.clear();
    stopping = false;
    acceptingRequests = false;
    violatingMember = null;
    for (Slot slot : slots) {
      slot.requestInFlight = false;
      slot.member.detachReplica();
      TraceValidator validator = cluster.getGroups().get(0).getValidator();
      validator.recordPrecondition(
          Precondition.RESTART_AFTER_CREATION, slot.presence == Presence.PRESENT);
      validator.recordPrecondition(
          Precondition.RESTART_AFTER_DELETION,
          slot.member.wasDeleted() || slot.member.getGroup().getGeneration() > 0);
      if (slot.presence == Presence.PRESENT) {
        slot.member.createReplica(slot.member.getGroup().getContext(), incarnation);
        host.routeCalls(slot.member.getReplica(), slot.member.getGroup().getNumber());
        members.add(slot.member);
      }
    }
  }

  @Override
  public void startLibrary() {
    Objects.requireNonNull(host).startHost(this::handleRecovery);
  }

  /** Runs when the host has started, and when one of its replicas has recovered. */
  void handleRecovery() {
    if (!acceptingRequests && hasRecovered()) {
      acceptingRequests = true;
      if (members.isEmpty() && node.getIncarnationNumber() > 1) {
        recorder.recordRecoveryWithoutReplicas(node.getId());
      }
      cluster.scheduleTask(() -> slots.forEach(this::sendRequest));
    }
  }

  @Override
  public void stopLibrary(BiConsumer<Object, @Nullable Throwable> completion) {
    stopping = true;
    Objects.requireNonNull(host).stopHost(completion);
  }

  @Override
  public Presence getPresence(int groupNumber) {
    Slot slot = findSlot(groupNumber);
    return slot == null ? Presence.ABSENT : slot.presence;
  }

  private @Nullable Slot findSlot(int groupNumber) {
    return groupNumber >= 0 && groupNumber < slotsByNumber.length
        ? slotsByNumber[groupNumber]
        : null;
  }

  @Override
  public Replica openReplica(int groupNumber) {
    Slot slot = getSlot(groupNumber);
    GroupMember member = slot.member;
    if (!members.contains(member)) {
      member.createReplica(
          member.getGroup().getContext(), Objects.requireNonNull(host).getIncarnation());
      if (slot.presence == Presence.DELETING) {
        member.detachReplica();
      } else {
        attachMember(member, member.recordStart());
      }
    }
    return member.getReplica();
  }

  private void attachMember(GroupMember member, Event.DiskOrigin origin) {
    members.add(member);
    recorder.recordBoundary(member.getGroup().getTrace(), node.getId(), new Event.Started(origin));
  }

  @Override
  public String getWorkloadName(int groupNumber) {
    GroupMember member = getSlot(groupNumber).member;
    return member.getGroup().getTrace().getGroupId() + "-" + member.getDeletionCount();
  }

  @Override
  public void reportViolation(int groupNumber, Event.FailureKind kind, FailureCause cause) {
    violatingMember = Objects.requireNonNullElse(findSlot(groupNumber), getSlot(0)).member;
    // A host may run without a replica that it could not read, until its next start.
    boolean unreadable = kind == Event.FailureKind.GROUP_LOST && node.wasIoErrorInjected();
    node.handleFailure(unreadable ? Event.FailureKind.STALLED : kind, cause);
  }

  @Override
  public void receivePacket(Packet packet) {
    ConsensusGroup group = cluster.getGroups().get(packet.groupId());
    group.getMember(node).recordInput();
    Objects.requireNonNull(host).submitCall(adapter -> routePacket(adapter, group, packet));
  }

  private void routePacket(GroupHost adapter, ConsensusGroup group, Packet packet) {
    GroupMember receiver = group.getMember(node);
    GroupMember sender = group.getMember(cluster.getNode(packet.sender()));
    Slot slot = getSlot(group.getNumber());
    // To its peers, a replica that is deleted and created again has lost its disk.
    if (!survivesLostDisk
        && slot.presence != Presence.ABSENT
        && slot.member == receiver
        && (sender.wasDeletedAfter(packet.id()) || receiver.wasDeletedAfter(packet.id()))) {
      return;
    }
    TargetNode library = adapter.findReplica(group.getNumber());
    if (slot.member != receiver
        && slot.presence != Presence.ABSENT
        && !adapter.ignoresOtherGenerations()) {
      return;
    }
    Object payload = node.getTransport().convertPayload(packet.payload());
    if (library == null) {
      adapter.receiveUnroutedMessage(group.getNumber(), packet.sender(), payload);
      return;
    }
    Replica replica = receiver.findReplica();
    if (replica != null) {
      replica.recordEvent(
          new Event.MessageReceived(packet.id(), packet.sender(), packet.message()));
    }
    library.receiveMessage(packet.sender(), payload);
  }

  /** No rule reads a storage call or a timer, whose number grows with that of the groups. */
  @Override
  public GroupTrace[] selectTraces(Event event) {
    if (event instanceof Event.Failed failure) {
      moveSuspectToFront(failure);
    } else if (!(event instanceof Event.Started || event instanceof Event.Crashed)) {
      return NO_TRACES;
    }
    return members.stream().map(member -> member.getGroup().getTrace()).toArray(GroupTrace[]::new);
  }

  /** A model must judge the failure even if the host runs no replica. */
  private void moveSuspectToFront(Event.Failed failure) {
    GroupMember suspect = violatingMember == null ? findSuspect(failure.kind()) : violatingMember;
    if (!members.contains(suspect)) {
      if (violatingMember == null && failure.faultInjected()) {
        return;
      }
      attachMember(suspect, Event.DiskOrigin.RETAINED);
    }
    members.remove(suspect);
    members.add(0, suspect);
  }

  /** A check fails for the group that it addresses; an exception names no group. */
  private GroupMember findSuspect(Event.FailureKind kind) {
    GroupMember checked = cluster.getActiveGroup().getMember(node);
    GroupMember preferred =
        !kind.isProcessFailure()
            ? checked
            : members.stream()
                .filter(member -> !member.getPhases().isRecovered())
                .findFirst()
                .orElseGet(this::getLatestMember);
    return members.contains(preferred) || members.isEmpty() ? preferred : members.get(0);
  }

  @Override
  public List<GroupMember> getMembers() {
    return members;
  }

  void setLatestMember(GroupMember member) {
    latestMember = member;
  }

  @Override
  public GroupMember getLatestMember() {
    return latestMember == null ? slots.get(0).member : latestMember;
  }

  @Override
  public Phase recordCall(StorageCall call) {
    Phase phase = getPhase();
    getLatestMember().getPhases().recordCall(call);
    return phase;
  }

  /** A fault's address has one phase, so the rarest among the replicas counts. */
  @Override
  public Phase getPhase() {
    Phase phase = host != null && host.isStarted() ? Phase.FOLLOWER : Phase.RECOVERY;
    for (int index = 0; index < members.size(); index++) {
      Phase other = members.get(index).getPhases().getPhase();
      if (other != phase && PHASES_BY_RARITY.indexOf(other) < PHASES_BY_RARITY.indexOf(phase)) {
        phase = other;
      }
    }
    return phase;
  }

  @Override
  public boolean hasRecovered() {
    return getPhase() != Phase.RECOVERY;
  }

  @Override
  public HostObligation captureObligation() {
    List<ExpectedReplica> replicas = new ArrayList<>();
    List<HostObligation.Group> groups = new ArrayList<>();
    for (Slot slot : slots) {
      ConsensusGroup group = slot.member.getGroup();
      if (slot.presence != Presence.ABSENT) {
        replicas.add(
            new ExpectedReplica(
                group.getNumber(),
                group.getOrigin(),
                slot.presence,
                getWorkloadName(group.getNumber())));
      }
      if (slot.presence != Presence.DELETING && slot.member.hasRun()) {
        TraceValidator validator = group.getValidator();
        groups.add(
            slot.member == latestMember ? 0 : groups.size(),
            new HostObligation.Group(
                group.getNumber(),
                validator,
                validator.captureObligation(node.getId()),
                validator.getSavedIndex(),
                group.getWorkloadMonitor().getObligation(node)));
      }
    }
    return new HostObligation(replicas, groups);
  }
}
