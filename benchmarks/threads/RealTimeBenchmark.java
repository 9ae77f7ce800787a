import io.crashpoint.target.Command;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Runs the steps of no-preemption.yaml without the simulator: three nodes in this process, on
 * real threads, real files and real time, with no model. A clean stop stands in for the kill. Its
 * time and that of the final shutdown are not counted.
 *
 * <p>Arguments: DATA_DIRECTORY NETWORK_DELAY_MICROS BATCH_COUNT BATCH_SIZE
 */
public final class RealTimeBenchmark {
  private static final int NODE_COUNT = 3;
  private static final int CLIENT_COUNT = 5;
  private static final int WRITES_PER_CLIENT = 50;
  private static final long POLL_NANOS = 1_000_000;
  private static final Target TARGET = ServiceLoader.load(Target.class).findFirst().orElseThrow();
  private static final Executor CLIENTS = Executors.newFixedThreadPool(CLIENT_COUNT);

  private final Path directory;
  private final Executor network;
  private final Map<Integer, TargetNode> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, KeyValueStateMachine> stateMachines = new ConcurrentHashMap<>();
  private final AtomicLong commandCount = new AtomicLong();
  private final AtomicLong savedIndex = new AtomicLong();
  private volatile int leaderId;

  private RealTimeBenchmark(Path directory, long delayMicros) {
    this.directory = directory;
    network = CompletableFuture.delayedExecutor(delayMicros, TimeUnit.MICROSECONDS, Runnable::run);
  }

  public static void main(String[] arguments) throws IOException {
    int batchSize = Integer.parseInt(arguments[3]);
    for (int batch = 1; batch <= Integer.parseInt(arguments[2]); batch++) {
      long totalNanos = 0;
      for (int index = 0; index < batchSize; index++) {
        Path directory = Files.createTempDirectory(Path.of(arguments[0]), "run");
        totalNanos += new RealTimeBenchmark(directory, Long.parseLong(arguments[1])).measureRun();
      }
      System.out.printf("%d runs: %.0f ms wall%n", batch * batchSize, totalNanos / 1e6 / batchSize);
    }
    System.exit(0);
  }

  private long measureRun() throws IOException {
    long startNanos = System.nanoTime();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      startNode(nodeId);
    }
    runClients();
    long elapsedNanos = System.nanoTime() - startNanos;
    nodes.remove(1).stopNode().toCompletableFuture().join();
    startNanos = System.nanoTime();
    startNode(1);
    runClients();
    while (stateMachines.values().stream()
        .anyMatch(state -> state.getDigest().lastCommandIndex() < savedIndex.get())) {
      LockSupport.parkNanos(POLL_NANOS);
    }
    elapsedNanos += System.nanoTime() - startNanos;
    nodes.values().forEach(node -> node.stopNode().toCompletableFuture().join());
    return elapsedNanos;
  }

  private void runClients() {
    Stream.generate(() -> CompletableFuture.runAsync(this::runClient, CLIENTS))
        .limit(CLIENT_COUNT)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void runClient() {
    for (int count = 0; count < WRITES_PER_CLIENT; count++) {
      while (!attemptWrite()) {
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  private boolean attemptWrite() {
    TargetNode leader = nodes.get(leaderId);
    if (leader == null) {
      return false;
    }
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    long id = commandCount.incrementAndGet();
    leader.proposeCommand(
        new Command(id, Command.Operation.PUT, "key" + id % 4, new byte[0], new byte[8]).encode(),
        new OperationCallback() {
          @Override
          public void onSuccess(long index) {
            savedIndex.accumulateAndGet(index, Math::max);
            saved.complete(true);
          }

          @Override
          public void onFailure() {
            saved.complete(false);
          }
        });
    return saved.join();
  }

  private void startNode(int nodeId) throws IOException {
    TreeMap<String, String> library = new TreeMap<>();
    TARGET.getSettingChoices().forEach((name, choices) -> library.put(name, choices.get(0)));
    stateMachines.put(nodeId, new KeyValueStateMachine(2000, event -> {}));
    Map<String, Object> answers =
        Map.of(
            "getNodeId", nodeId,
            "getClusterNumber", 0,
            "getSettings", new NodeSettings(200, 50, 1024, 0, library),
            "getInitialConfiguration", new Configuration((1 << NODE_COUNT) - 1, 0, 0),
            "getDataDirectory", Files.createDirectories(directory.resolve("node" + nodeId)),
            "getStateMachine", stateMachines.get(nodeId));
    Object environment =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {NodeEnvironment.class, NodeObserver.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getObserver" -> proxy;
                  case "getRandom" -> ThreadLocalRandom.current();
                  case "reportFailure" -> throw new AssertionError(arguments[0]);
                  case "reportClaim" ->
                      arguments[0] instanceof Event.BecameLeader ? leaderId = nodeId : null;
                  case "sendMessage" -> {
                    network.execute(() -> deliverMessage(nodeId, (int) arguments[0], arguments[1]));
                    yield null;
                  }
                  default -> answers.get(method.getName());
                });
    nodes.put(nodeId, TARGET.startNode((NodeEnvironment) environment));
  }

  private void deliverMessage(int sender, int receiver, Object payload) {
    TargetNode node = nodes.get(receiver);
    if (node != null) {
      node.receiveMessage(sender, payload);
    }
  }
}
