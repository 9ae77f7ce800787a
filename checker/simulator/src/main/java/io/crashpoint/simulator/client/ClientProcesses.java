package io.crashpoint.simulator.client;

import io.crashpoint.model.linearizability.ClientAnomaly;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.client.ClientPool.Reply;
import io.crashpoint.simulator.client.ClientRequests.Request;
import io.crashpoint.simulator.cluster.ClientProcess;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.target.client.TargetClient;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Event.OperationResult;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The two client processes of a run, whose operations are recorded in the group's trace. The first
 * reaches every node, and so sees what an isolated one answers. The second is cut off from a node
 * while that is isolated, so that its requests and their replies arrive late or never.
 */
public final class ClientProcesses {
  private static final int PROCESS_COUNT = 2;
  private static final int OTHER_NODE_PERCENT = 30;

  /** The methods whose default in {@code TargetClient} throws, with its name as the message. */
  private static final Set<String> OPTIONAL_METHODS =
      Set.of("deleteKey", "compareAndExchange", "requestSnapshot");

  /** Those that only a capability turns on. */
  private static final Map<String, Capability> DECLARED_METHODS =
      Map.of(
          "changeVoters", Capability.CLIENT_VOTER_CHANGES,
          "transferLeadership", Capability.LEADERSHIP_TRANSFER);

  private final RunContext context;
  private final ConsensusGroup group;
  private final RandomStream random;
  private final ClientRequests requests;
  private final IntConsumer leaderListener;
  private final List<ClientProcess> processes = new ArrayList<>();
  private final List<ClientPool> pools = new ArrayList<>();
  private final ClientOperator operator;
  private final AnomalyDiagnosis diagnosis = new AnomalyDiagnosis();
  private String lastFailure = "";

  /** {@code leaderListener} receives each node that seems to lead. */
  public ClientProcesses(RunContext context, ConsensusGroup group, IntConsumer leaderListener) {
    this.context = context;
    this.group = group;
    this.leaderListener = leaderListener;
    random = context.createRandom("client-processes", group.getTrace().getGroupId());
    requests = new ClientRequests(context, random);
    for (int index = 0; index < PROCESS_COUNT; index++) {
      ClientProcess process = group.getCluster().startClientProcess();
      processes.add(process);
      group
          .getCluster()
          .getNodes()
          .forEach(node -> pools.add(new ClientPool(context, process, node.getId())));
    }
    group
        .getCluster()
        .getNetwork()
        .getTcp()
        .applyIsolationTo(processes.get(1).getIncarnation().getNodeId());
    operator = new ClientOperator(context, this);
  }

  public ClientOperator getOperator() {
    return operator;
  }

  /** Starts a random operation through {@code node}, or sometimes through any started node. */
  public void startOperation(ClusterNode node, Consumer<Boolean> completion) {
    ClusterNode other = random.drawElement(group.getCluster().getNodes());
    boolean redirected = random.drawPercent(OTHER_NODE_PERCENT) && other.wasStarted();
    // If a run goes on after an anomaly, the final reads must show what became of its key.
    ClientAnomaly anomaly = group.getValidator().getClientAnomaly();
    Request request =
        anomaly == null ? requests.drawRequest() : requests.createRead(anomaly.culprit().key());
    submitRequest(redirected ? other : node, request, false, completion);
  }

  /** Writes a new key through {@code node}. */
  public void writeNewKey(ClusterNode node, int valueBytes, Consumer<Boolean> completion) {
    submitRequest(node, requests.createWrite(valueBytes), false, completion);
  }

  /** Makes one of the reads that follow the end of the faults. */
  public void readKey(ClusterNode node, String key, Consumer<Boolean> completion) {
    submitRequest(node, requests.createRead(key), true, completion);
  }

  /** Returns the keys that the final reads cover, including those of failed writes. */
  public List<String> listWrittenKeys() {
    return requests.listWrittenKeys();
  }

  /** Returns the exception of the last failed call since {@link #clearLastFailure}, or "". */
  public String getLastFailure() {
    return lastFailure;
  }

  public void clearLastFailure() {
    lastFailure = "";
  }

  /** Returns the mechanism of the first violation of linearizability, or "". */
  public String describeAnomaly() {
    ClientAnomaly anomaly = group.getValidator().getClientAnomaly();
    return anomaly == null ? "" : diagnosis.describeAnomaly(anomaly);
  }

  private boolean isInMinority(ClusterNode node) {
    int[] voters = NodeSet.toArray(group.getSavedVoters());
    return Arrays.stream(voters)
            .filter(voter -> group.getCluster().getNetwork().isConnected(node.getId(), voter))
            .count()
        <= voters.length / 2;
  }

  private void submitRequest(
      ClusterNode node, Request request, boolean isFinalRead, Consumer<Boolean> completion) {
    int processIndex = random.nextInt(PROCESS_COUNT);
    ClientPool pool = getPool(processIndex, node);
    if (!node.wasStarted() || !pool.hasCapacity()) {
      context.queue().scheduleAfter(0, () -> completion.accept(false));
      return;
    }
    requests.recordStart(request);
    Event.OperationStarted start =
        new Event.OperationStarted(
            request.callId(),
            node.getId(),
            request.kind(),
            request.key(),
            requests.getValueName(request.expected()),
            requests.getValueName(request.value()));
    diagnosis.recordStart(start, isInMinority(node));
    recordEvent(processIndex, start);
    pool.submitCall(
        request::callClient,
        reply -> {
          OperationResult result = classifyReply(request, reply);
          requests.recordResult(request, result, reply.value());
          String valueName = requests.getValueName(reply.value());
          if (result == OperationResult.REFUSED && reply.failure() != null) {
            diagnosis.recordRefusal(request, reply.failure());
          } else if (result == OperationResult.SUCCEEDED && isFinalRead) {
            diagnosis.recordFinalRead(request.key(), valueName);
          }
          recordEvent(processIndex, new Event.OperationEnded(request.callId(), result, valueName));
          if (reply.failure() == null) {
            reportLeader(node, request, reply);
            node.withIncarnation(Incarnation::recordProgress);
          } else {
            recordFailure(processIndex, node, reply.failure());
          }
          completion.accept(reply.failure() == null);
        });
  }

  private OperationResult classifyReply(Request request, Reply reply) {
    if (reply.failure() != null) {
      return reply.sent() && !isUnsupported(reply.failure())
          ? OperationResult.UNKNOWN
          : OperationResult.REFUSED;
    }
    return request.kind() == Event.OperationKind.COMPARE_AND_SET
            && !Objects.equals(reply.value(), request.expected())
        ? OperationResult.MISMATCH
        : OperationResult.SUCCEEDED;
  }

  static boolean isUnsupported(@Nullable Exception failure) {
    return failure instanceof UnsupportedOperationException
        && OPTIONAL_METHODS.contains(String.valueOf(failure.getMessage()));
  }

  /** Without a hint, a server that forwards writes would change the leader with every reply. */
  private void reportLeader(ClusterNode node, Request request, Reply reply) {
    if (reply.leader() != NodeSet.NO_NODE) {
      leaderListener.accept(reply.leader());
    } else if (request.kind() != Event.OperationKind.READ
        && (group.getLeader() == null || group.getLeader() == node)) {
      leaderListener.accept(node.getId());
    }
  }

  private void recordFailure(int processIndex, ClusterNode node, Exception failure) {
    if (isUnsupported(failure)) {
      requests.markUnsupported(String.valueOf(failure.getMessage()));
      return;
    }
    lastFailure = failure + " through " + NodeSet.formatNode(node.getId());
    processes.get(processIndex).writeLog(lastFailure + "\n");
  }

  /** Makes an operator's call from the first process; {@code completion} may never run. */
  void submitOperatorCall(
      ClusterNode node, ClientPool.ClientCall call, Consumer<Reply> completion) {
    if (getPool(0, node).hasCapacity()) {
      getPool(0, node)
          .submitCall(
              client -> requireImplementation(call, client),
              reply -> {
                if (reply.failure() != null) {
                  recordFailure(0, node, reply.failure());
                }
                completion.accept(reply);
              });
    }
  }

  private static @Nullable String requireImplementation(
      ClientPool.ClientCall call, TargetClient client) throws Exception {
    try {
      return call.callClient(client);
    } catch (UnsupportedOperationException exception) {
      String method = String.valueOf(exception.getMessage());
      if (DECLARED_METHODS.containsKey(method)) {
        throw new AssertionError(
            "implement TargetClient.%s, or do not declare %s"
                .formatted(method, DECLARED_METHODS.get(method)));
      }
      throw exception;
    }
  }

  void recordEvent(int processIndex, Event event) {
    processes.get(processIndex).recordClientEvent(group.getTrace(), event);
  }

  private ClientPool getPool(int processIndex, ClusterNode node) {
    return pools.get(processIndex * group.getCluster().getNodes().size() + node.getId());
  }
}
