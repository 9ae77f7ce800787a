package io.crashpoint.targets.raft;

import io.crashpoint.raft.RaftNode;
import io.crashpoint.target.GroupHost;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node of the Raft library for each directory {@code group-N}. The nodes share their
 * executors.
 *
 * <p>A replica is formatted in {@code group-N.tmp} and then renamed, and is renamed back before its
 * files are deleted. So after any crash, {@code group-N} is complete or absent, and a start deletes
 * every {@code group-N.tmp}. Each rename is synced before anything depends on it.
 */
final class RaftHost implements GroupHost {
  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final Pattern DIRECTORY_NAME = Pattern.compile("group-(\\d+)(\\.tmp)?");

  private final Environment environment;
  private final Path root;
  private final RaftExecutors executors;
  private final Map<Integer, TargetNode> replicas = new TreeMap<>();
  private final Set<CompletableFuture<?>> deletions = new LinkedHashSet<>();

  RaftHost(Environment environment) throws IOException {
    this.environment = environment;
    root = environment.getDataDirectory();
    executors = RaftExecutors.create(environment);
    // A killed process may have left a rename unsynced.
    syncRoot();
    for (Path directory : listDirectory(root)) {
      Matcher name = DIRECTORY_NAME.matcher(directory.getFileName().toString());
      if (name.matches() && name.group(2) == null) {
        int groupNumber = Integer.parseInt(name.group(1));
        startReplica(groupNumber, environment.openReplica(groupNumber));
      } else if (name.matches()) {
        deleteTree(directory);
      }
    }
  }

  /** Implements {@link ReplicaFiles}. The host has no file of its own. */
  static int getFileOwner(String path) {
    Matcher name = DIRECTORY_NAME.matcher(path.split("/", 2)[0]);
    return name.matches() && name.group(2) == null
        ? Integer.parseInt(name.group(1))
        : ReplicaFiles.NO_OWNER;
  }

  @Override
  public CompletionStage<?> createReplica(int groupNumber, boolean rejoining) throws IOException {
    if (!replicas.containsKey(groupNumber)) {
      NodeEnvironment replica = environment.openReplica(groupNumber);
      Path temporary = Files.createDirectory(getTemporaryDirectory(groupNumber));
      // On an unformatted directory, the library abstains until it has caught up.
      if (!rejoining) {
        RaftNode.formatStorage(
            createClusterId(groupNumber, replica),
            replica.getNodeId(),
            temporary,
            TraceConversions.toNodeSet(replica.getInitialConfiguration().voters()));
      }
      Files.move(temporary, getDirectory(groupNumber), StandardCopyOption.ATOMIC_MOVE);
      syncRoot();
      startReplica(groupNumber, replica);
    }
    return CompletableFuture.completedFuture(true);
  }

  private void startReplica(int groupNumber, NodeEnvironment replica) {
    replicas.put(
        groupNumber,
        RaftTarget.startNode(
            replica, createClusterId(groupNumber, replica), getDirectory(groupNumber), executors));
  }

  private static UUID createClusterId(int groupNumber, NodeEnvironment replica) {
    return new UUID(groupNumber + 1L, replica.getClusterNumber());
  }

  @Override
  public CompletionStage<?> deleteReplica(int groupNumber) {
    TargetNode replica = replicas.remove(groupNumber);
    if (replica == null) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<?> deletion =
        replica
            .stopNode()
            .thenRunAsync(() -> deleteDirectory(groupNumber), environment.getProtocolExecutor())
            .toCompletableFuture();
    deletions.removeIf(CompletableFuture::isDone);
    deletions.add(deletion);
    return deletion;
  }

  private void deleteDirectory(int groupNumber) {
    Path temporary = getTemporaryDirectory(groupNumber);
    try {
      Files.move(getDirectory(groupNumber), temporary, StandardCopyOption.ATOMIC_MOVE);
      syncRoot();
      deleteTree(temporary);
    } catch (IOException exception) {
      // Only a restart can tell which of the two names the directory has on the disk.
      environment.reportFailure(exception);
    }
  }

  @Override
  public @Nullable TargetNode findReplica(int groupNumber) {
    return replicas.get(groupNumber);
  }

  @Override
  public boolean ignoresOtherGenerations() {
    return true;
  }

  @Override
  public CompletionStage<?> stopHost() {
    List<CompletableFuture<?>> stops = new ArrayList<>(deletions);
    replicas.values().forEach(replica -> stops.add(replica.stopNode().toCompletableFuture()));
    return CompletableFuture.allOf(stops.toArray(CompletableFuture[]::new));
  }

  private Path getDirectory(int groupNumber) {
    return root.resolve("group-" + groupNumber);
  }

  private Path getTemporaryDirectory(int groupNumber) {
    return root.resolve("group-" + groupNumber + TEMPORARY_SUFFIX);
  }

  private void syncRoot() throws IOException {
    try (FileChannel channel = FileChannel.open(root, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }

  private static void deleteTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
