package io.crashpoint.simulator.fake;

import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.target.Capability;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.GroupHost;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
  public GroupHost startHost(GroupHost.Environment environment) throws IOException {
    return new Host(environment);
  }

  private final class Host implements GroupHost {
    private final Environment environment;
    private final Path root;
    private final Map<Integer, TargetNode> replicas = new TreeMap<>();

    Host(Environment environment) throws IOException {
      this.environment = environment;
      root = environment.getDataDirectory();
      syncRoot();
      for (int number = 0; number < Groups.MAX_GROUP_COUNT; number++) {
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
        syncRoot();
        startReplica(number);
      }
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletionStage<?> deleteReplica(int number) throws IOException {
      if (replicas.remove(number) != null) {
        Files.move(getDirectory(number), getDeletedDirectory(number));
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
      return CompletableFuture.completedFuture(true);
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
