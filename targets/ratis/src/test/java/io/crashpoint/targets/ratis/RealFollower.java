package io.crashpoint.targets.ratis;

import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.RecoveredState;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.assertj.core.util.introspection.FieldSupport;

/** Ratis server B on real threads and real files. The test plays its leader A. */
final class RealFollower implements NodeObserver {
  /** A reply, and the names of the files and directories that were synced before it. */
  record Exchange(Message reply, List<String> syncedNames) {}

  private static final long HOUR_MILLIS = 3_600_000;

  private final Path directory;
  private final BlockingQueue<Message> replies = new LinkedBlockingQueue<>();
  private final BlockingQueue<Event> stateMachineEvents = new LinkedBlockingQueue<>();
  private final List<String> namesSyncedAtStart;
  private TargetNode node;
  private RecoveredState recoveredState;

  RealFollower(Path directory) throws Exception {
    this(directory, Map.of());
  }

  RealFollower(Path directory, Map<String, String> librarySettings) throws Exception {
    this.directory = Files.createDirectories(directory);
    TreeMap<String, String> settings = new TreeMap<>(librarySettings);
    RatisSettings.listApplicationChoices()
        .forEach((name, values) -> settings.putIfAbsent(name, values.get(0)));
    settings.put("log_preallocated_size", "4096");
    settings.putIfAbsent(
        RatisSettings.BATCH_BYTES, Integer.toString(RatisSettings.SMALL_BATCH_BYTES));
    Map<String, Object> answers =
        Map.of(
            "getNodeId",
            1,
            "getSettings",
            new NodeSettings(HOUR_MILLIS, HOUR_MILLIS, 1 << 20, 0, settings),
            "getInitialConfiguration",
            new Configuration(0b111, 0, 0),
            "getDataDirectory",
            directory,
            "getStateMachine",
            new KeyValueStateMachine(0, stateMachineEvents::add),
            "getObserver",
            this);
    NodeEnvironment environment =
        (NodeEnvironment)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {NodeEnvironment.class},
                (proxy, method, arguments) ->
                    method.getName().equals("sendMessage")
                        ? replies.add((Message) arguments[2])
                        : answers.get(method.getName()));
    namesSyncedAtStart = listSyncs(() -> node = new RatisTarget().startNode(environment));
  }

  Exchange sendRequest(Object request) throws Exception {
    AtomicReference<Message> reply = new AtomicReference<>();
    List<String> syncedNames =
        listSyncs(
            () -> {
              postRequest(request);
              return reply.getAndSet(waitForReply());
            });
    return new Exchange(reply.get(), syncedNames);
  }

  void postRequest(Object request) {
    node.receiveMessage(0, new PeerCalls.Envelope(1, false, request));
  }

  Message waitForReply() throws InterruptedException {
    return replies.poll(1, TimeUnit.MINUTES);
  }

  Event waitForStateMachineEvent() throws InterruptedException {
    return stateMachineEvents.poll(1, TimeUnit.MINUTES);
  }

  /** Returns the private field at the dotted {@code path} below the log's worker. */
  <T> T readWorkerField(String path, Class<T> type) throws IOException {
    RaftServer server = FieldSupport.EXTRACTION.fieldValue("server", RaftServer.class, node);
    RaftLog log = server.getDivision(server.getGroupIds().iterator().next()).getRaftLog();
    return FieldSupport.EXTRACTION.fieldValue("fileLogWorker." + path, type, log);
  }

  /** Delays asynchronous syncs, as a slow disk does, until the caller completes the result. */
  CompletableFuture<Void> delaySyncs() throws IOException {
    CompletableFuture<Void> delayEnd = new CompletableFuture<>();
    readWorkerField("flushExecutor", Executor.class).execute(delayEnd::join);
    return delayEnd;
  }

  /** Makes the call that an election timeout makes. */
  void startElection() throws IOException, ReflectiveOperationException {
    Object division = readWorkerField("server", Object.class);
    Method method = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
    method.setAccessible(true);
    method.invoke(division, false);
  }

  Path getDirectory() {
    return directory;
  }

  /** Flight Recorder observes each {@code FileChannel.force}, by which Ratis syncs its data. */
  private List<String> listSyncs(Callable<?> action) throws Exception {
    Path events = directory.resolveSibling("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.call();
      recording.stop();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(directory))
        .map(path -> path.getFileName().toString())
        .toList();
  }

  List<String> getNamesSyncedAtStart() {
    return namesSyncedAtStart;
  }

  /** Returns a copy of the data directory, as a kill would leave it. */
  Path copyDirectory(String name) throws IOException {
    Path copy = directory.resolveSibling(name);
    try (var paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(directory.relativize(path)));
      }
    }
    return copy;
  }

  RecoveredState getRecoveredState() {
    return recoveredState;
  }

  @Override
  public void reportRecovered(RecoveredState state) {
    recoveredState = state;
  }

  @Override
  public void reportClaim(Event.Claim claim) {}

  @Override
  public void reportFailure(Throwable cause) {
    throw new AssertionError(cause);
  }
}
