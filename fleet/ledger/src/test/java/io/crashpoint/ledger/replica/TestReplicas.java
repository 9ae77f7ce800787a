package io.crashpoint.ledger.replica;

import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.LedgerException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Replicas in one JVM, on real directories. Their network is method calls, which a test can cut.
 */
public final class TestReplicas implements AutoCloseable {
  final Set<Integer> isolatedIds = ConcurrentHashMap.newKeySet();

  /** The members that get Raft messages, but neither store nor serve files. */
  final Set<Integer> fileFaultIds = ConcurrentHashMap.newKeySet();

  /** Runs before a member fetches a file. */
  volatile Runnable fetchListener = () -> {};

  /** Serves each member that starts later. */
  Supplier<ReplicaMachine> machineFactory = () -> ReplicaMachine.LOCAL;

  /** The terms of all messages. */
  final Set<Long> terms = ConcurrentHashMap.newKeySet();

  private final UUID clusterId = UUID.randomUUID();
  private final List<Path> directories;
  private final Map<Integer, ReplicatedDatabase> members = new ConcurrentHashMap<>();
  private final Path root;

  public TestReplicas(Path root, int memberCount) throws IOException {
    this.root = Files.createDirectories(root);
    directories = IntStream.range(0, memberCount).mapToObj(id -> root.resolve("" + id)).toList();
  }

  public LedgerBackups getBackups() throws IOException {
    return new LedgerBackups(directories, Files.createTempDirectory(root, "tmp"), clusterId);
  }

  Path getDirectory(int memberId) {
    return directories.get(memberId);
  }

  ReplicatedDatabase getMember(int memberId) {
    return members.get(memberId);
  }

  /** Starts the members that do not run, and returns the leader. */
  public ReplicatedDatabase startMembers() throws Exception {
    for (int memberId = 0; memberId < directories.size(); memberId++) {
      if (!members.containsKey(memberId)) {
        startMember(memberId);
      }
    }
    return waitForLeader();
  }

  void startMember(int memberId) throws IOException {
    Membership membership = new Membership(clusterId, memberId, directories.size());
    members.put(
        memberId,
        new ReplicatedDatabase(
            membership,
            directories.get(memberId),
            message -> {
              terms.add(message.term());
              findPeer(memberId, message.receiverId())
                  .ifPresent(peer -> peer.receiveMessage(message));
            },
            new DirectPeers(membership),
            machineFactory.get()));
  }

  void stopMember(int memberId) {
    members.remove(memberId).close();
  }

  private Optional<ReplicatedDatabase> findPeer(int senderId, int receiverId) {
    return isolatedIds.contains(senderId) || isolatedIds.contains(receiverId)
        ? Optional.empty()
        : Optional.ofNullable(members.get(receiverId));
  }

  ReplicatedDatabase waitForLeader() throws Exception {
    AtomicReference<ReplicatedDatabase> leader = new AtomicReference<>();
    waitUntil(
        "a leader answers",
        () -> {
          for (ReplicatedDatabase member : members.values()) {
            int memberId = member.getMembership().memberId();
            if (member.getLeadership().leaderId() == memberId && !isolatedIds.contains(memberId)) {
              leader.set(member);
              return member.queryVersion() >= 0;
            }
          }
          return false;
        });
    return leader.get();
  }

  void waitUntilReady(int memberId) throws Exception {
    waitUntil(
        "member " + memberId + " is ready",
        () -> {
          members.get(memberId).synchronizeFiles();
          return members.get(memberId).isReady();
        });
  }

  /** A {@link LedgerException} counts as false. */
  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (true) {
      LedgerException failure = null;
      try {
        if (condition.call()) {
          return;
        }
      } catch (LedgerException exception) {
        failure = exception;
      }
      if (System.nanoTime() - startNanos > TimeUnit.MINUTES.toNanos(1)) {
        throw new AssertionError("timed out waiting until " + description, failure);
      }
      Thread.sleep(10);
    }
  }

  /** Returns each row of each table, in a form that can be compared. */
  public static List<String> dumpRows(Database database) {
    return database.runTransaction(
        transaction -> {
          List<String> rows = new ArrayList<>();
          for (String table :
              transaction.queryRows(
                  "SELECT name FROM sqlite_schema WHERE type = 'table' AND name <> 'command_part'",
                  row -> row.getString(1))) {
            List<String> types =
                transaction.queryRows(
                    "SELECT type FROM pragma_table_info(?)", row -> row.getString(1), table);
            rows.addAll(
                transaction.queryRows(
                    "SELECT * FROM " + table,
                    row -> {
                      Object[] values = row.getValues();
                      for (int index = 0; index < values.length; index++) {
                        if (types.get(index).equals("BYTEA") && values[index] != null) {
                          values[index] = ArtifactTable.computeHash(row.getBytes(index + 1));
                        }
                      }
                      return table + Arrays.toString(values);
                    }));
          }
          Collections.sort(rows);
          return rows;
        });
  }

  @Override
  public void close() {
    List.copyOf(members.keySet()).forEach(this::stopMember);
  }

  private final class DirectPeers implements ReplicaPeers {
    private final Membership membership;

    DirectPeers(Membership membership) {
      this.membership = membership;
    }

    private Optional<ReplicatedDatabase> findFilePeer(int memberId) {
      return findPeer(membership.memberId(), memberId)
          .filter(peer -> !fileFaultIds.contains(memberId));
    }

    @Override
    public CompletableFuture<?> pushFile(
        int memberId, String hash, byte[] content, long retainedVersion) {
      if (isolatedIds.contains(membership.memberId())) {
        return new CompletableFuture<>();
      }
      try {
        findFilePeer(memberId)
            .orElseThrow(IOException::new)
            .getFileReplicator()
            .receiveFile(hash, new ByteArrayInputStream(content), retainedVersion);
        return CompletableFuture.completedFuture(null);
      } catch (IOException exception) {
        return CompletableFuture.failedFuture(exception);
      }
    }

    @Override
    public byte[] fetchFile(String hash) throws IOException {
      fetchListener.run();
      return membership.listPeerIds().stream()
          .flatMap(
              peerId -> findFilePeer(peerId).flatMap(peer -> peer.findLocalValue(hash)).stream())
          .findFirst()
          .orElseThrow(() -> new IOException("no peer has " + hash));
    }

    @Override
    public long fetchVersion(int memberId) throws IOException {
      return findPeer(membership.memberId(), memberId).orElseThrow(IOException::new).admitMember();
    }
  }
}
