package io.crashpoint.fleet.worker;

import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.ArtifactTable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The jars of campaigns, by hash. Consecutive checks share most of theirs, so a jar outlives its
 * campaign and the worker. Files are not synced, since each is verified before a campaign uses it.
 */
final class JarCache {
  /** With less free space, no jar of a closed campaign is kept. */
  private static final long MIN_FREE_BYTES = 1L << 30;

  /** Returns the content of a jar that is not cached. */
  interface Download {
    byte[] fetchJar() throws IOException, InterruptedException;
  }

  private final Path directory;
  private final long maxUnusedBytes;
  private final Object writeLock = new Object();
  private final Map<String, Set<Path>> filesByCampaign = new HashMap<>();

  /** Keeps the jars of the open campaigns, and {@code maxUnusedBytes} of the last used others. */
  JarCache(Path directory, long maxUnusedBytes) throws IOException {
    this.directory = PrivateDirectories.createDirectory(directory).toAbsolutePath();
    this.maxUnusedBytes = maxUnusedBytes;
  }

  /** Returns a file with the content {@code hash}, which stays until {@link #closeCampaign}. */
  Path locateJar(String campaignId, String hash, Download download)
      throws IOException, InterruptedException {
    Path file = directory.resolve(ArtifactTable.checkHash(hash) + ".jar");
    retainFile(campaignId, file);
    if (!hasContent(file, hash)) {
      writeFile(file, hash, download.fetchJar());
    }
    file.toFile().setLastModified(System.currentTimeMillis());
    return file;
  }

  private synchronized void retainFile(String campaignId, Path file) {
    filesByCampaign.computeIfAbsent(campaignId, id -> new HashSet<>()).add(file);
  }

  private static boolean hasContent(Path file, String hash) {
    try {
      return ArtifactTable.computeHash(Files.readAllBytes(file)).equals(hash);
    } catch (IOException missingOrUnreadable) {
      return false;
    }
  }

  private void writeFile(Path file, String hash, byte[] content) throws IOException {
    // Not the monitor of this object, for which a heartbeat waits in closeCampaign.
    synchronized (writeLock) {
      // Another campaign may have written the file meanwhile, and be reading it.
      if (!hasContent(file, hash)) {
        Files.deleteIfExists(file);
        deleteUnusedFiles();
        try {
          Files.write(file, content);
        } catch (IOException exception) {
          Files.deleteIfExists(file);
          throw exception;
        }
      }
    }
  }

  private synchronized void deleteUnusedFiles() throws IOException {
    long remainingBytes = directory.toFile().getUsableSpace() < MIN_FREE_BYTES ? 0 : maxUnusedBytes;
    List<File> unusedFiles;
    try (Stream<Path> files = Files.list(directory)) {
      unusedFiles =
          files
              .filter(
                  file -> filesByCampaign.values().stream().noneMatch(used -> used.contains(file)))
              .map(Path::toFile)
              .sorted(Comparator.comparingLong(File::lastModified).reversed())
              .toList();
    }
    for (File file : unusedFiles) {
      remainingBytes -= file.length();
      if (remainingBytes < 0) {
        Files.delete(file.toPath());
      }
    }
  }

  synchronized void closeCampaign(String campaignId) {
    filesByCampaign.remove(campaignId);
  }
}
