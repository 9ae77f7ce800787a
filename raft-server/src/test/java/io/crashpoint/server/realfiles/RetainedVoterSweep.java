package io.crashpoint.server.realfiles;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.launcher.ProcessSupervisor;
import io.crashpoint.raft.ProtocolExecutor;
import io.crashpoint.raft.RaftEnvironment;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.RaftSettings;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FileRoles;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.NodeTime;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.targets.raft.KeyValueAdapter;
import io.crashpoint.targets.raft.ObservingListener;
import io.crashpoint.targets.raft.RaftTarget;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills a process before each mutating storage call of B's install in {@code retained-voter.yaml}.
 * The real files, and what the uninstrumented library recovers from them, must equal the
 * simulator's at that call. It starts a JVM for each call, so {@code .ci/real-files} runs it.
 */
class RetainedVoterSweep {
  private record Boundary(
      int profileIndex, CallAddress address, DiskImage image, RecoveredState expectedState) {}

  @TempDir Path directory;

  @Test
  void realRecoveryEqualsSimulatedRecoveryAtEachBoundary() throws Exception {
    List<Boundary> boundaries = new ArrayList<>();
    try (LoadedTarget target = MirroredRun.loadTarget()) {
      for (int index = 0; index < MirroredRun.readConfig().profiles().size(); index++) {
        boundaries.addAll(listBoundaries(target, index));
      }
    }
    ExecutorService threads =
        Executors.newFixedThreadPool(Math.min(6, Runtime.getRuntime().availableProcessors()));
    SortedMap<String, Integer> countByVoters = new TreeMap<>();
    try {
      for (Future<RecoveredState> state :
          boundaries.stream().map(point -> threads.submit(() -> checkBoundary(point))).toList()) {
        countByVoters.merge(state.get().configuration().toString(), 1, Integer::sum);
      }
    } finally {
      threads.shutdownNow();
    }
    System.out.println(boundaries.size() + " kills; recovered voters: " + countByVoters);
    assertThat(countByVoters).containsKeys("A,B,C", "joint A,B,C -> A,B,D", "A,B,D");
  }

  private static List<Boundary> listBoundaries(LoadedTarget target, int profileIndex) {
    Scenario scenario = MirroredRun.createScenario(target, profileIndex);
    Map<CallAddress, DiskImage> images = new LinkedHashMap<>();
    Map<CallAddress, NodeTime> times = new LinkedHashMap<>();
    Simulation.runScenario(
        target,
        scenario,
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            CallAddress address = point.address();
            if (address.node() == MirroredRun.NODE_B
                && address.phase() == Phase.INSTALL
                && address.call().isMutation()) {
              times.put(address, point.time());
              images.put(
                  address, point.disk().captureState().createImage(DiskModel.PROCESS, Loss.NONE));
            }
          }
        });
    assertThat(images).as("boundaries of profile %d", profileIndex).isNotEmpty();
    List<Boundary> boundaries = new ArrayList<>();
    FileRoles roles = new FileRoles(target.getTarget());
    images.forEach(
        (address, image) -> {
          RecoveredState state =
              IsolatedNode.probeRecovery(
                      target, scenario, address.node(), image, roles, times.get(address), false)
                  .state();
          boundaries.add(new Boundary(profileIndex, address, image, state));
        });
    return boundaries;
  }

  private RecoveredState checkBoundary(Boundary boundary) throws Exception {
    String description = boundary.profileIndex() + " " + boundary.address().formatCall();
    Path nodeDirectory = Files.createTempDirectory(directory, "B");
    Process process =
        new ProcessBuilder(
                ProcessSupervisor.createJavaCommand(
                    List.of(
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "-Dcrashpoint.home=" + System.getProperty("crashpoint.home"),
                        "-Dcrashpoint.root=" + System.getProperty("crashpoint.root")),
                    MirroredRun.class.getName(),
                    List.of(
                        Integer.toString(boundary.profileIndex()),
                        nodeDirectory.toString(),
                        boundary.address().toString())))
            .redirectErrorStream(true)
            .start();
    List<String> output = new ArrayList<>();
    boolean stopped =
        process.inputReader().lines().peek(output::add).anyMatch(MirroredRun.STOP_LINE::equals);
    // Process.destroyForcibly would also close the child's input.
    process.toHandle().destroyForcibly();
    assertThat(stopped).as("%s: %s", description, output).isTrue();
    assertThat(process.waitFor()).as("exit status after SIGKILL").isEqualTo(137);

    Path simulatedRoot = new SimulatedDisk(boundary.image(), call -> null).getRoot();
    assertThat(readFiles(nodeDirectory)).as(description).isEqualTo(readFiles(simulatedRoot));
    RecoveredState state = recoverNode(nodeDirectory.resolve(RaftTarget.DIRECTORY_NAME));
    assertThat(state).as(description).isEqualTo(boundary.expectedState());
    return state;
  }

  private static SortedMap<String, ByteBuffer> readFiles(Path root) throws IOException {
    SortedMap<String, ByteBuffer> files = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(root.relativize(path).toString(), ByteBuffer.wrap(Files.readAllBytes(path)));
      }
    }
    return files;
  }

  private static RecoveredState recoverNode(Path nodeDirectory) throws Exception {
    CompletableFuture<RecoveredState> recovered = new CompletableFuture<>();
    ExecutorService thread = Executors.newSingleThreadExecutor();
    ProtocolExecutor executor =
        new ProtocolExecutor() {
          @Override
          public void execute(Runnable task) {
            thread.execute(task);
          }

          @Override
          public void scheduleTask(long delayMillis, Runnable task) {}
        };
    NodeObserver observer =
        new NodeObserver() {
          @Override
          public void reportClaim(Event.Claim claim) {}

          @Override
          public void reportRecovered(RecoveredState state) {
            recovered.complete(state);
          }

          @Override
          public void reportFailure(Throwable cause) {
            recovered.completeExceptionally(cause);
          }
        };
    KeyValueStateMachine stateMachine = new KeyValueStateMachine(0, event -> {});
    RaftNode node =
        RaftNode.startNode(
            MirroredRun.NODE_B,
            nodeDirectory,
            // The simulated node retains no entries either.
            RaftSettings.DEFAULTS.withSnapshotPolicy(0, 0),
            new RaftEnvironment(
                executor, executor, executor, executor, () -> 0, new Random(1), message -> {}),
            new KeyValueAdapter(stateMachine),
            new ObservingListener(observer, stateMachine));
    try {
      return recovered.get(60, TimeUnit.SECONDS);
    } finally {
      node.stopNode().join();
      thread.shutdown();
    }
  }
}
