package io.crashpoint.ledger.replica;

import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.LedgerImport;
import io.crashpoint.raft.DirectorySummary;
import io.crashpoint.raft.ExportOptions;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.admin.Backups;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.slf4j.LoggerFactory;

/**
 * Creates the directories of a new cluster. A backup is a ZIP file with the Raft library's backup
 * and the files that its rows name.
 */
public final class LedgerBackups {
  private static final String LOG_ENTRY = "ledger.backup";

  private final List<Path> directories;
  private final Path temporaryDirectory;
  private final UUID clusterId;

  /**
   * Prepares to fill {@code directories}, one for each member, which must not exist.
   *
   * @param temporaryDirectory an empty directory with space for the ledger
   * @param clusterId an id that no cluster has had
   */
  public LedgerBackups(List<Path> directories, Path temporaryDirectory, UUID clusterId) {
    this.directories = directories;
    this.temporaryDirectory = temporaryDirectory;
    this.clusterId = clusterId;
  }

  /** Ends the archive only on success, so that an incomplete one has no central directory. */
  static void writeArchive(
      InputStream log, Set<String> hashes, FileReplicator files, OutputStream output)
      throws IOException, InterruptedException {
    ZipOutputStream archive = new ZipOutputStream(new BufferedOutputStream(output, 64 << 10));
    archive.setLevel(Deflater.NO_COMPRESSION);
    archive.putNextEntry(new ZipEntry(LOG_ENTRY));
    log.transferTo(archive);
    archive.putNextEntry(new ZipEntry(ReplicatedDatabase.FILE_DIRECTORY + "/"));
    for (String hash : hashes) {
      archive.putNextEntry(new ZipEntry(ReplicatedDatabase.FILE_DIRECTORY + "/" + hash));
      archive.write(files.loadFile(hash));
    }
    archive.close();
  }

  /** Reads all of {@code archive}, and throws if it is truncated or damaged. */
  public static void verifyArchive(Path archive) throws IOException {
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        try (CheckedInputStream input =
            new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
          input.transferTo(OutputStream.nullOutputStream());
          if (input.getChecksum().getValue() != entry.getCrc()) {
            throw new ZipException("the entry " + entry + " has a wrong checksum");
          }
        }
      }
      if (zip.getEntry(LOG_ENTRY) == null) {
        throw new ZipException("it has no entry " + LOG_ENTRY);
      }
    } catch (ZipException exception) {
      throw new IOException(
          archive + " is no complete backup of a ledger: " + exception.getMessage(), exception);
    }
  }

  /** Creates an empty ledger. */
  public void formatDirectories() throws IOException {
    for (int memberId = 0; memberId < directories.size(); memberId++) {
      RaftNode.formatStorage(clusterId, memberId, createRaftDirectory(memberId), getVoters());
      copyIntactFiles(List.of(), directories.get(memberId));
    }
  }

  /**
   * Restores a backup that {@link ReplicatedDatabase#writeBackup} wrote.
   *
   * @return see {@link #restoreDirectories}
   */
  public SortedSet<String> restoreArchive(Path archive) throws IOException, InterruptedException {
    verifyArchive(archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        InputStream log = Files.newInputStream(zip.getPath(LOG_ENTRY))) {
      Backups.saveBackup(log, temporaryDirectory.resolve(LOG_ENTRY));
      return restoreWithIntactFiles(List.of(zip.getPath("/")), /* mayBeStale= */ true);
    }
  }

  /**
   * Restores the newest history in the directories of stopped replicas, which stay unchanged.
   *
   * @return the ids of the campaigns that are omitted, because no source has an intact copy of one
   *     of their files
   */
  public SortedSet<String> restoreDirectories(List<Path> sources)
      throws IOException, InterruptedException {
    return restoreDirectories(sources, false);
  }

  /** Refuses a source whose damaged log costs transactions, unless {@code acceptMissingEntries}. */
  public SortedSet<String> restoreDirectories(List<Path> sources, boolean acceptMissingEntries)
      throws IOException, InterruptedException {
    Path newest = exportDirectories(sources, acceptMissingEntries).directory();
    int voterCount = Backups.readConfiguration(newest).voters().getSize();
    Set<Integer> caughtUpNodeIds = new HashSet<>();
    for (Path source : sources) {
      Backups.readCaughtUpNodeId(source.resolve(ReplicatedDatabase.RAFT_DIRECTORY))
          .ifPresent(caughtUpNodeIds::add);
    }
    return restoreWithIntactFiles(
        sources,
        /* mayBeStale= */ acceptMissingEntries
            || voterCount == 0
            || 2 * caughtUpNodeIds.size() <= voterCount);
  }

  /**
   * Restores the saved history, without the rows whose files {@code sources} cannot provide.
   *
   * @param mayBeStale whether it may lack the revocation of a team's token
   */
  private SortedSet<String> restoreWithIntactFiles(List<Path> sources, boolean mayBeStale)
      throws IOException, InterruptedException {
    Path firstDirectory = PrivateDirectories.createDirectory(directories.get(0));
    Set<String> intactHashes = copyIntactFiles(sources, firstDirectory);
    Path directory = temporaryDirectory.resolve("inspected");
    UUID temporaryId = UUID.randomUUID();
    new LedgerBackups(List.of(directory), temporaryDirectory, temporaryId)
        .restoreMembers(List.of());
    SortedSet<String> campaignIds;
    try (ReplicatedDatabase database = openOnlyReplica(temporaryId, directory)) {
      database.verifyStructure();
      Ledger.wrapDatabase(database).prepareRestoredLedger(mayBeStale);
      Set<String> lostHashes = new HashSet<>(database.listNamedHashes());
      lostHashes.removeAll(intactHashes);
      campaignIds = LostFiles.deleteOwners(database, lostHashes);
    }
    exportDirectories(List.of(directory), false);
    restoreMembers(List.of(firstDirectory));
    return campaignIds;
  }

  private DirectorySummary exportDirectories(List<Path> sources, boolean acceptMissingEntries)
      throws IOException {
    Consumer<String> warningHandler = LoggerFactory.getLogger(LedgerBackups.class)::warn;
    Consumer<String> refusal =
        loss -> {
          throw new IllegalArgumentException(
              loss
                  + ". Name an intact copy, or pass --accept-missing-entries to `fleet init` to lose their results");
        };
    Path backup = temporaryDirectory.resolve(LOG_ENTRY);
    Files.deleteIfExists(backup);
    return Backups.exportDirectories(
        sources.stream().map(source -> source.resolve(ReplicatedDatabase.RAFT_DIRECTORY)).toList(),
        backup,
        new ExportOptions(
            RaftNode.NO_CLUSTER_ID,
            acceptMissingEntries ? warningHandler : refusal,
            warningHandler));
  }

  /** Copies and migrates the SQLite or PostgreSQL ledger at {@code url}, which stays unchanged. */
  public void importDatabase(String url) throws IOException, InterruptedException {
    Path directory = temporaryDirectory.resolve("imported");
    UUID temporaryId = UUID.randomUUID();
    new LedgerBackups(List.of(directory), temporaryDirectory, temporaryId).formatDirectories();
    try (ReplicatedDatabase target = openOnlyReplica(temporaryId, directory)) {
      LedgerImport.copyLedger(url, target, temporaryDirectory);
      target.takeSnapshot().join();
    }
    exportDirectories(List.of(directory), false);
    restoreMembers(List.of(directory));
  }

  /** Starts the replica of a cluster of one, and returns once it has applied its whole log. */
  private static ReplicatedDatabase openOnlyReplica(UUID clusterId, Path directory)
      throws IOException, InterruptedException {
    ReplicatedDatabase database =
        new ReplicatedDatabase(
            new Membership(clusterId, 0, 1), directory, message -> {}, new NoPeers());
    // A replica leads before it has applied its log, which can outlast the timeout of a request.
    while (database.getLeadership().leaderId() != 0 || !database.waitUntilApplied()) {
      if (database.getFailure().isDone()) {
        database.close();
        throw new IOException("cannot open " + directory, database.getFailure().join());
      }
      Thread.sleep(10);
    }
    return database;
  }

  private void restoreMembers(List<Path> sources) throws IOException {
    for (int memberId = 0; memberId < directories.size(); memberId++) {
      Backups.restoreBackup(
          temporaryDirectory.resolve(LOG_ENTRY),
          clusterId,
          memberId,
          createRaftDirectory(memberId),
          getVoters());
      copyIntactFiles(sources, directories.get(memberId));
    }
  }

  /**
   * Returns the hashes that {@code directory} then holds. A file that is damaged in one source is
   * taken from another.
   */
  private static Set<String> copyIntactFiles(List<Path> sources, Path directory)
      throws IOException {
    HashedFiles files =
        new HashedFiles(directory.resolve(ReplicatedDatabase.FILE_DIRECTORY), ReplicaMachine.LOCAL);
    for (Path source : sources) {
      Path fileDirectory = source.resolve(ReplicatedDatabase.FILE_DIRECTORY);
      for (String hash : HashedFiles.listHashes(fileDirectory)) {
        if (!files.hasFile(hash)) {
          Path file = fileDirectory.resolve(hash);
          try (InputStream content = openSource(file)) {
            files.saveFile(hash, content);
          } catch (HashedFiles.ContentException exception) {
            LoggerFactory.getLogger(LedgerBackups.class)
                .warn(
                    "skipping the damaged {}: {}",
                    file,
                    Objects.requireNonNullElse(exception.getCause(), exception).toString());
          }
        }
      }
    }
    return files.listHashes();
  }

  private static InputStream openSource(Path file) throws HashedFiles.ContentException {
    try {
      return Files.newInputStream(file);
    } catch (IOException exception) {
      throw new HashedFiles.ContentException("cannot open " + file, exception);
    }
  }

  private Path createRaftDirectory(int memberId) throws IOException {
    return PrivateDirectories.createDirectory(directories.get(memberId))
        .resolve(ReplicatedDatabase.RAFT_DIRECTORY);
  }

  private NodeSet getVoters() {
    return new Membership(clusterId, 0, directories.size()).getVoters();
  }

  private static final class NoPeers implements ReplicaPeers {
    @Override
    public CompletableFuture<?> pushFile(
        int memberId, String hash, byte[] content, long retainedVersion) {
      throw new IllegalArgumentException("there is no member " + memberId);
    }

    @Override
    public byte[] fetchFile(String hash) throws IOException {
      throw new IOException("the only replica lacks the file " + hash);
    }

    @Override
    public long fetchVersion(int memberId) {
      throw new IllegalArgumentException("there is no member " + memberId);
    }
  }
}
