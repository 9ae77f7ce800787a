package io.crashpoint.simulator.fake;

import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.simulator.node.HostProcess;
import io.crashpoint.target.Capability;
import io.crashpoint.target.FileLimit;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.GroupHost;
import io.crashpoint.target.GroupHost.ReplicaFiles;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Hosts a {@link FakeNode} in the directory {@code group-N} for each group, with one defect. */
public final class FakeHostTarget extends ForwardingTarget {
  /** What the host does wrong. */
  public enum Defect {
    NONE,
    /** It is correct: after an I/O error, it starts without that replica. */
    SKIPS_UNREADABLE_REPLICAS,
    /** It is correct: it opens its replicas 50 ms after its start. */
    OPENS_IN_BACKGROUND,
    /** It is correct: it removes the files of a deleted replica 5 s later, or at a start. */
    DEFERS_FILE_REMOVAL,
    /** It never removes them. */
    KEEPS_DELETED_FILES,
    /** It removes them, but has a second file of a limited kind in group 2. */
    EXCEEDS_FILE_LIMIT,
    /** It completes its opening in the background without opening a replica. */
    OPENS_NO_REPLICA,
    UNSYNCED_DELETION,
    /** It takes a replica without entries for a leftover at each start. */
    DELETES_EMPTY_REPLICAS,
    /** A deletion leaves the state in a directory that the next creation renames back. */
    REUSES_DELETED_DATA,
    /** It deletes the state of the next group too. */
    DELETES_NEIGHBOR,
    /** The calls of group 2 go to group 1. */
    MISROUTES_CALLS,
    NEVER_COMPLETES_DELETION,
    THROWS_WITHOUT_REPLICAS
  }

  private final Defect defect;

  public FakeHostTarget(Defect defect) {
    super(new FakeTarget(environment -> {}, Capability.CLEAN_STOP));
    this.defect = defect;
  }

  @Override
  public boolean hostsGroups() {
    return true;
  }

  @Override
  public ReplicaFiles getReplicaFiles() {
    return removesFiles() || defect == Defect.KEEPS_DELETED_FILES
        ? path -> path.startsWith("group-") ? path.charAt(6) - '0' : ReplicaFiles.NO_OWNER
        : null;
  }

  @Override
  public List<FileLimit> getFileLimits(NodeSettings settings) {
    return List.of(new FileLimit(".*/state(\\.old)?", 1));
  }

  private boolean removesFiles() {
    return defect == Defect.DEFERS_FILE_REMOVAL || defect == Defect.EXCEEDS_FILE_LIMIT;
  }

  @Override
  public GroupHost startHost(GroupHost.Environment environment) throws IOException {
    return new Host(environment);
  }

  private final class Host implements GroupHost {
    private final Environment environment;
    private final Path root;
    private boolean stopping;
    private final Map<Integer, TargetNode> replicas = new TreeMap<>();

    Host(Environment environment) throws IOException {
      this.environment = environment;
      root = environment.getDataDirectory();
      syncRoot();
      if (!opensInBackground()) {
        openAllReplicas();
      }
    }

    private boolean opensInBackground() {
      return defect == Defect.OPENS_IN_BACKGROUND || defect == Defect.OPENS_NO_REPLICA;
    }

    @Override
    public CompletionStage<?> openReplicas() {
      if (!opensInBackground()) {
        return CompletableFuture.completedFuture(true);
      }
      CompletableFuture<Boolean> opened = new CompletableFuture<>();
      scheduleTask(
          50,
          host -> {
            if (defect == Defect.OPENS_IN_BACKGROUND && !stopping) {
              openAllReplicas();
            }
            opened.complete(true);
          });
      return opened;
    }

    private void scheduleTask(long delayMillis, HostProcess.HostCall task) {
      environment
          .getProtocolExecutor()
          .schedule(
              () -> {
                try {
                  task.run(this);
                } catch (IOException exception) {
                  environment.reportFailure(exception);
                }
              },
              delayMillis);
    }

    private void scheduleFileRemoval(int number) {
      if (removesFiles()) {
        scheduleTask(
            5_000, host -> Files.deleteIfExists(getDeletedDirectory(number).resolve("state")));
      }
    }

    private void openAllReplicas() throws IOException {
      for (int number = 0; number < Groups.MAX_GROUP_COUNT; number++) {
        scheduleFileRemoval(number);
        if (Files.exists(getDirectory(number))
            && !isTakenForLeftover(number)
            && isReadable(number)) {
          startReplica(number);
        }
      }
      if (defect == Defect.THROWS_WITHOUT_REPLICAS && replicas.isEmpty()) {
        throw new IOException("no replica");
      }
    }

    private boolean isReadable(int number) {
      try {
        if (defect == Defect.SKIPS_UNREADABLE_REPLICAS) {
          Files.write(getDirectory(number).resolve("lock"), new byte[1]);
        }
        return true;
      } catch (IOException exception) {
        return false;
      }
    }

    private boolean isTakenForLeftover(int number) throws IOException {
      return defect == Defect.DELETES_EMPTY_REPLICAS
          && Files.readAllLines(getDirectory(number).resolve("state")).size() == 1;
    }

    private void startReplica(int number) throws IOException {
      replicas.put(number, new FakeNode(environment.openReplica(number), getDirectory(number)));
    }

    @Override
    public CompletionStage<?> createReplica(int number, boolean rejoining) throws IOException {
      if (!replicas.containsKey(number)) {
        if (defect == Defect.REUSES_DELETED_DATA && Files.exists(getDeletedDirectory(number))) {
          Files.move(getDeletedDirectory(number), getDirectory(number));
        }
        Files.createDirectories(getDirectory(number));
        if (defect == Defect.EXCEEDS_FILE_LIMIT && number == 2) {
          Files.createFile(getDirectory(number).resolve("state.old"));
        }
        syncRoot();
        startReplica(number);
      }
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletionStage<?> deleteReplica(int number) throws IOException {
      if (replicas.remove(number) != null) {
        Files.move(getDirectory(number), getDeletedDirectory(number));
        scheduleFileRemoval(number);
      }
      if (defect == Defect.DELETES_NEIGHBOR) {
        Files.move(getDirectory(number + 1), getDeletedDirectory(number + 1));
        Files.createDirectory(getDirectory(number + 1));
      }
      if (defect != Defect.UNSYNCED_DELETION) {
        syncRoot();
      }
      return defect == Defect.NEVER_COMPLETES_DELETION
          ? new CompletableFuture<>()
          : CompletableFuture.completedFuture(true);
    }

    @Override
    public TargetNode findReplica(int number) {
      return replicas.get(defect == Defect.MISROUTES_CALLS && number == 2 ? 1 : number);
    }

    @Override
    public CompletionStage<?> stopHost() {
      stopping = true;
      CompletableFuture<Boolean> stopped = new CompletableFuture<>();
      scheduleTask(opensInBackground() ? 100 : 0, host -> stopped.complete(true));
      return stopped;
    }

    private Path getDirectory(int number) {
      return root.resolve("group-" + number);
    }

    private Path getDeletedDirectory(int number) {
      return root.resolve("deleted-" + number);
    }

    private void syncRoot() throws IOException {
      try (FileChannel channel = FileChannel.open(root, StandardOpenOption.READ)) {
        channel.force(true);
      }
    }
  }
}
