package io.crashpoint.targets.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.store.sqlite.RaftSqliteStore;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * MicroRaft nodes on their real SQLite files, with no part of the checker: only a task queue, a
 * manual clock and a message filter. A crash closes the database, which rolls back its transaction.
 */
final class PlainCluster extends Clock implements AutoCloseable {
  static final int A = 0;
  static final int B = 1;
  static final int C = 2;
  static final int D = 3;
  static final int E = 4;

  private static final long TIMEOUT_MILLIS = 600_000;

  private record Task(long dueMillis, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
  private final Map<Integer, Server> servers = new TreeMap<>();
  private final Path directory;
  private final long initialMembers;
  private final RaftConfig config;
  private BiPredicate<RaftMessage, Integer> deliveryFilter = (message, receiver) -> true;
  private List<Integer> candidates = List.of(A);
  private long nowMillis = 1_000_000;
  private long taskCount;

  /** Starts {@code voterCount} nodes and elects A. */
  PlainCluster(Path directory, int voterCount, int snapshotInterval) {
    this.directory = directory;
    initialMembers = (1L << voterCount) - 1;
    config =
        RaftConfig.newBuilder()
            .setCommitCountToTakeSnapshot(snapshotInterval)
            .setMaxPendingLogEntryCount(10)
            .build();
    IntStream.range(0, voterCount).forEach(this::startServer);
    electLeader(A);
    writeValue(A, "first");
    advanceTime(5_000);
  }

  final class Server implements RaftNodeExecutor, Transport, StateMachine {
    final List<String> appliedValues = new ArrayList<>();
    final List<RuntimeException> uncaughtExceptions = new ArrayList<>();
    final RaftSqliteStore store;
    RaftNode node;
    boolean alive = true;

    /** The store method before whose next call the server crashes. */
    String fatalStoreMethod = "";

    private Server(int id) {
      store =
          RaftSqliteStore.create(
              directory.resolve(id + ".db").toFile(), StoreCodec.FACTORY, new StoreCodec());
    }

    void crashServer() {
      if (alive) {
        alive = false;
        store.onRaftNodeTerminate();
      }
    }

    RaftState getState() {
      return ((RaftNodeImpl) node).state();
    }

    private RaftStore createCrashingStore() {
      return (RaftStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {RaftStore.class},
              (proxy, method, arguments) -> {
                if (!alive || method.getName().equals(fatalStoreMethod)) {
                  crashServer();
                  throw new IOException("crashed before " + method.getName());
                }
                return method.invoke(store, arguments);
              });
    }

    @Override
    public void execute(Runnable task) {
      schedule(task, 0, TimeUnit.MILLISECONDS);
    }

    @Override
    public void submit(Runnable task) {
      execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      Runnable action =
          () -> {
            try {
              if (alive) {
                task.run();
              }
            } catch (RuntimeException exception) {
              uncaughtExceptions.add(exception);
            }
          };
      tasks.add(new Task(nowMillis + unit.toMillis(delay), taskCount++, action));
    }

    @Override
    public void send(RaftEndpoint endpoint, RaftMessage message) {
      int receiver = Endpoint.toNodeId(endpoint);
      boolean rival =
          message instanceof PreVoteRequest
              && !candidates.contains(Endpoint.toNodeId(message.getSender()));
      if (alive
          && !rival
          && servers.containsKey(receiver)
          && deliveryFilter.test(message, receiver)) {
        servers.get(receiver).node.handle(message);
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
      return appliedValues.add(new String((byte[]) operation, StandardCharsets.UTF_8));
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
      appliedValues.forEach(value -> chunkConsumer.accept(value.getBytes(StandardCharsets.UTF_8)));
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
      appliedValues.clear();
      chunks.forEach(chunk -> runOperation(commitIndex, chunk));
    }

    @Override
    public Object getNewTermOperation() {
      return "no-op".getBytes(StandardCharsets.UTF_8);
    }
  }

  /** Starts or restarts a server; its first task runs when time next advances. */
  Server startServer(int id) {
    Server server = new Server(id);
    servers.put(id, server);
    RaftNode.RaftNodeBuilder builder =
        RaftNode.newBuilder()
            .setGroupId("group")
            .setConfig(config)
            .setClock(this)
            .setRandom(new Random(id))
            .setExecutor(server)
            .setTransport(server)
            .setStateMachine(server)
            .setStore(server.createCrashingStore());
    server
        .store
        .getRestoredRaftState(false)
        .ifPresentOrElse(
            builder::setRestoredState,
            () ->
                builder
                    .setLocalEndpoint(new Endpoint(id))
                    .setInitialGroupMembers(Endpoint.toEndpoints(initialMembers)));
    server.node = builder.build();
    server.node.start();
    return server;
  }

  Server getServer(int id) {
    return servers.get(id);
  }

  void filterMessages(BiPredicate<RaftMessage, Integer> filter) {
    deliveryFilter = filter;
  }

  /** Cuts {@code side} off from the other nodes; with no argument, heals the network. */
  void partitionNodes(Integer... side) {
    List<Integer> nodes = List.of(side);
    filterMessages(
        (message, receiver) ->
            nodes.contains(receiver) == nodes.contains(Endpoint.toNodeId(message.getSender())));
  }

  /** Drops the pre-vote requests of all other nodes. */
  void allowCandidates(Integer... ids) {
    candidates = List.of(ids);
  }

  void restartServer(int id) {
    getServer(id).crashServer();
    startServer(id);
  }

  /** Lets only {@code id} campaign, and waits until it leads a new term. */
  void electLeader(int id) {
    allowCandidates(id);
    RaftState state = getServer(id).getState();
    int previousTerm = state.term();
    waitUntil(() -> state.role() == RaftRole.LEADER && state.term() > previousTerm);
  }

  CompletableFuture<?> proposeValue(int leader, String value) {
    return getServer(leader).node.replicate(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns once the client is told that {@code value} is committed. */
  void writeValue(int leader, String value) {
    waitForSuccess(proposeValue(leader, value));
  }

  void writeValues(int leader, int count) {
    IntStream.range(0, count).forEach(index -> writeValue(leader, "value" + index));
  }

  CompletableFuture<?> changeMember(int leader, int member, MembershipChangeMode mode) {
    RaftNode node = getServer(leader).node;
    return node.changeMembership(
        new Endpoint(member), mode, node.getCommittedMembers().getLogIndex());
  }

  void takeSnapshot(int id) {
    waitForSuccess(getServer(id).node.takeSnapshot());
  }

  void waitForSuccess(CompletableFuture<?> future) {
    waitUntil(future::isDone);
    future.join();
  }

  void waitUntil(BooleanSupplier condition) {
    runTasks(condition, TIMEOUT_MILLIS);
    assertThat(condition.getAsBoolean()).as("condition within %d ms", TIMEOUT_MILLIS).isTrue();
  }

  void advanceTime(long durationMillis) {
    runTasks(() -> false, durationMillis);
  }

  private void runTasks(BooleanSupplier done, long durationMillis) {
    long deadlineMillis = nowMillis + durationMillis;
    while (!done.getAsBoolean() && tasks.element().dueMillis() <= deadlineMillis) {
      Task task = tasks.remove();
      nowMillis = task.dueMillis();
      task.action().run();
    }
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(nowMillis);
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    servers.values().forEach(Server::crashServer);
  }
}
