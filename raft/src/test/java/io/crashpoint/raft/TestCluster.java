package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.admin.NodeDirectories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Nodes on real files, on one thread and in virtual time. Messages pass through the wire codec. */
final class TestCluster implements AutoCloseable {
  static final RaftSettings SETTINGS = new RaftSettings(200, 7, 0, 0, 4, 2, 10, 100, 1000, true);

  private static final long TIMEOUT_MILLIS = 20_000;

  private record Task(long dueMillis, long sequence, Runnable action) {}

  /** One incarnation of a node, with what its listener heard. */
  static final class Member implements RaftListener {
    final AppendingStateMachine stateMachine = new AppendingStateMachine();
    RaftNode node;
    RecoveredState recoveredState;
    Exception failure;
    Role role = Role.FOLLOWER;
    int installCount;
    int catchUpCount;
    int foreignMessageCount;

    /** Runs inside {@link #onFailure} and {@link #onStorageConfirmed}. */
    Runnable callbackAction = () -> {};

    /** Runs whenever a task is submitted to the protocol executor. */
    Runnable submissionAction = () -> {};

    long logDelayMillis;
    long snapshotDelayMillis;
    long applyDelayMillis;
    long durableIndex;
    final List<Long> wonTerms = new ArrayList<>();
    NodeSet missingVoters = NodeSet.EMPTY;

    @Override
    public void onRecoveryFinished(RecoveredState state) {
      recoveredState = state;
    }

    @Override
    public void onRoleChanged(Role newRole, long term, int leaderId) {
      role = newRole;
      if (newRole == Role.LEADER) {
        wonTerms.add(term);
      }
    }

    @Override
    public void onQuorumIncomplete(NodeSet unconfirmedVoters, NodeSet newMissingVoters) {
      missingVoters = newMissingVoters;
    }

    @Override
    public void onLogDurable(long index, long term) {
      durableIndex = index;
    }

    @Override
    public void onInstallFinished(SnapshotMetadata metadata) {
      installCount++;
    }

    @Override
    public void onCatchUpFinished() {
      catchUpCount++;
    }

    @Override
    public void onFailure(Exception cause) {
      failure = cause;
      callbackAction.run();
    }

    @Override
    public void onForeignMessage(UUID clusterId, int senderId) {
      foreignMessageCount++;
    }

    @Override
    public void onStorageConfirmed() {
      callbackAction.run();
    }
  }

  private final Path rootDirectory;
  private final RaftSettings settings;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
  private final Map<Integer, Member> members = new TreeMap<>();
  private final BitSet isolatedNodes = new BitSet();
  private final Random random =
      new Random(1) {
        @Override
        public int nextInt(int bound) {
          return termIncrementsEqual && bound == 1 << 20 ? 0 : super.nextInt(bound);
        }
      };
  private final List<Message> sentMessages = new ArrayList<>();
  private Predicate<Message> messageFilter = message -> true;
  private long timeMillis;
  private long sequence;

  /** The id with which nodes are formatted and started. */
  UUID clusterId = RaftNode.NO_CLUSTER_ID;

  /** Makes every unconfirmed candidate draw the same increment, as two do once in 2^20 cases. */
  boolean termIncrementsEqual;

  /** Formats and starts nodes 0 to {@code nodeCount - 1}; the first {@code voterCount} vote. */
  TestCluster(Path rootDirectory, RaftSettings settings, int voterCount, int nodeCount)
      throws IOException {
    this.rootDirectory = rootDirectory;
    this.settings = settings;
    NodeSet voters = NodeSet.of(IntStream.range(0, voterCount).toArray());
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      RaftNode.formatStorage(nodeId, getDirectory(nodeId), voters);
      startNode(nodeId);
    }
  }

  Path getDirectory(int nodeId) {
    return rootDirectory.resolve("node-" + nodeId);
  }

  Member getMember(int nodeId) {
    return members.get(nodeId);
  }

  RaftNode getNode(int nodeId) {
    return members.get(nodeId).node;
  }

  Member startLostNode(int nodeId) throws IOException {
    NodeDirectories.markLost(getDirectory(nodeId));
    return startNode(nodeId);
  }

  /** Returns once the node has recovered or failed. */
  Member startNode(int nodeId) {

    Member member = new Member();
    ProtocolExecutor executor =
        new ProtocolExecutor() {
          @Override
          public void execute(Runnable task) {
            member.submissionAction.run();
            scheduleTask(0, task);
          }

          @Override
          public void scheduleTask(long delayMillis, Runnable task) {
            addTask(delayMillis, task);
          }
        };
    RaftEnvironment environment =
        new RaftEnvironment(
            executor,
            createExecutor(() -> member.logDelayMillis),
            createExecutor(() -> member.snapshotDelayMillis),
            createExecutor(() -> member.applyDelayMillis),
            () -> timeMillis,
            random,
            this::sendMessage);
    member.node =
        RaftNode.startNode(
            clusterId,
            nodeId,
            getDirectory(nodeId),
            settings,
            environment,
            member.stateMachine,
            member);
    members.put(nodeId, member);
    runUntil(() -> member.recoveredState != null || member.failure != null);
    return member;
  }

  /** Returns a serial executor on which each task takes {@code delayMillis}. */
  private Executor createExecutor(LongSupplier delayMillis) {
    AtomicLong idleMillis = new AtomicLong();
    return task -> {
      idleMillis.set(Math.max(idleMillis.get(), timeMillis) + delayMillis.getAsLong());
      addTask(idleMillis.get() - timeMillis, task);
    };
  }

  /** Node 0 leads, "a" is committed, and every voter is confirmed. */
  static TestCluster startServing(
      Path rootDirectory, RaftSettings settings, int voterCount, int nodeCount) throws IOException {
    TestCluster cluster = new TestCluster(rootDirectory, settings, voterCount, nodeCount);
    cluster.runFor(10);
    cluster.getNode(0).startElection();
    cluster.writeText("a");
    cluster.runFor(50);
    return cluster;
  }

  static Predicate<Message> isWithin(int... nodeIds) {
    NodeSet nodes = NodeSet.of(nodeIds);
    return message -> nodes.contains(message.senderId()) && nodes.contains(message.receiverId());
  }

  void waitUntilConfirmed(int nodeId) {
    runUntil(() -> getStorageStatus(nodeId) == StorageStatus.CONFIRMED);
  }

  void stopNode(int nodeId) {
    awaitResult(members.remove(nodeId).node.stopNode());
  }

  /** Exchanges the process that receives the messages of {@code nodeId}, without stopping it. */
  void replaceMember(int nodeId, Member member) {
    members.put(nodeId, member);
  }

  void setIsolated(int nodeId, boolean isolated) {
    isolatedNodes.set(nodeId, isolated);
  }

  /** Drops the messages that {@code filter} rejects from now on. */
  void setMessageFilter(Predicate<Message> filter) {
    messageFilter = filter;
  }

  /** Returns the matching messages that were sent so far, including the dropped ones. */
  List<Message> findMessages(Predicate<Message> filter) {
    return sentMessages.stream().filter(filter).toList();
  }

  /** Delivers delayed or duplicated messages, whatever the filter. */
  void deliverMessages(List<Message> messages) {
    messages.forEach(message -> getNode(message.receiverId()).receiveMessage(message));
    runFor(1);
  }

  StorageStatus getStorageStatus(int nodeId) {
    return awaitResult(getNode(nodeId).getStatus()).storageStatus();
  }

  /** Returns the id of a leader that is not isolated, or {@link RaftNode#NO_NODE}. */
  int findLeader() {
    return members.keySet().stream()
        .filter(nodeId -> members.get(nodeId).role == Role.LEADER && !isolatedNodes.get(nodeId))
        .findFirst()
        .orElse(RaftNode.NO_NODE);
  }

  int awaitLeader() {
    runUntil(() -> findLeader() != RaftNode.NO_NODE);
    return findLeader();
  }

  /** Commits each character of {@code text} as one command. */
  void writeText(String text) {
    for (byte character : text.getBytes(StandardCharsets.UTF_8)) {
      awaitResult(getNode(awaitLeader()).proposeCommand(new byte[] {character}));
    }
  }

  void awaitText(int nodeId, String expectedText) {
    runUntil(() -> members.get(nodeId).stateMachine.getText().equals(expectedText));
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }

  RaftException.Reason awaitFailure(CompletableFuture<?> future) {
    return awaitResult(future.handle((result, failure) -> ((RaftException) failure).getReason()));
  }

  void runFor(long durationMillis) {
    long endMillis = timeMillis + durationMillis;
    addTask(durationMillis, () -> {});
    runUntil(() -> timeMillis >= endMillis);
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineMillis = timeMillis + TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      assertThat(timeMillis).as("virtual time").isLessThan(deadlineMillis);
      Task task = tasks.remove();
      timeMillis = task.dueMillis();
      task.action().run();
    }
  }

  @Override
  public void close() {
    List.copyOf(members.keySet()).forEach(this::stopNode);
  }

  private void addTask(long delayMillis, Runnable action) {
    tasks.add(new Task(timeMillis + delayMillis, sequence++, action));
  }

  private void sendMessage(Message message) {
    sentMessages.add(message);
    if (!messageFilter.test(message)
        || isolatedNodes.get(message.senderId())
        || isolatedNodes.get(message.receiverId())) {
      return;
    }
    ByteBuffer encoded = MessageCodec.encodeMessage(message);
    byte[] bytes = Arrays.copyOf(encoded.array(), encoded.limit());
    addTask(
        1 + random.nextInt(3),
        () -> {
          Member receiver = members.get(message.receiverId());
          if (receiver != null) {
            receiver.node.receiveMessage(MessageCodec.decodeMessage(bytes));
          }
        });
  }
}
