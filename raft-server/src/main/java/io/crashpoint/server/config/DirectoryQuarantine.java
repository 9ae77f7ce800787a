package io.crashpoint.server.config;

import io.crashpoint.launcher.AtomicFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.UUID;
import org.slf4j.LoggerFactory;

/**
 * Keeps the backups of releases before 0.4.0 out of a cluster. They have no {@code cluster-id}, and
 * the indexes and terms of another cluster can match. A restored node catches up from its peers in
 * any case, so it starts on an empty directory instead.
 */
public final class DirectoryQuarantine {
  private final Path nodeDirectory;
  private final Path markerFile;
  private final String quarantinePrefix;

  public DirectoryQuarantine(Path nodeDirectory) {
    this.nodeDirectory = nodeDirectory;
    markerFile = nodeDirectory.resolveSibling(nodeDirectory.getFileName() + ".identified");
    quarantinePrefix = nodeDirectory.getFileName() + ".quarantine-";
  }

  /**
   * Renames an untrusted backup without an id, given {@code --restored} and {@code --trust-disk}.
   */
  public void quarantineUnidentifiedBackup(boolean restored, boolean diskTrusted)
      throws IOException {
    if (!isUnidentified()) {
      if (restored && diskTrusted) {
        requireEmptyQuarantine();
      }
      return;
    }
    boolean upgrade = !restored && Files.notExists(markerFile);
    if (upgrade || (restored && diskTrusted)) {
      return;
    }
    if (diskTrusted) {
      throw new IllegalArgumentException(
          "--trust-disk is refused: "
              + nodeDirectory
              + " is a backup from before the upgrade to 0.4.0. Add --restored to accept the loss of later writes");
    }
    Path target = nodeDirectory.resolveSibling(quarantinePrefix + UUID.randomUUID());
    Files.move(nodeDirectory, target);
    LoggerFactory.getLogger(DirectoryQuarantine.class)
        .warn(
            "{} is a backup from before 0.4.0, which does not name its cluster. It is now {}, and this node catches up from the other voters",
            nodeDirectory,
            target);
  }

  /** Records beside the directory that it has an id, so a later one without an id is a backup. */
  public void markIdentified() throws IOException {
    if (Files.notExists(markerFile)) {
      AtomicFiles.replaceFile(markerFile, "");
    }
  }

  /** A change of the peer key deletes the id, but only releases before 0.4.0 lack the index. */
  private boolean isUnidentified() {
    return Files.exists(nodeDirectory.resolve("hard-state"))
        && Files.notExists(nodeDirectory.resolve("cluster-id"))
        && Files.notExists(nodeDirectory.resolve("acknowledged-index"));
  }

  /** The operator may mean to trust the backup, which would otherwise be ignored. */
  private void requireEmptyQuarantine() throws IOException {
    try (DirectoryStream<Path> stream =
        Files.newDirectoryStream(nodeDirectory.resolveSibling("."), quarantinePrefix + "*")) {
      Iterator<Path> backups = stream.iterator();
      if (backups.hasNext()) {
        throw new IllegalArgumentException(
            "--restored --trust-disk is refused: an earlier start moved a backup to "
                + backups.next().normalize()
                + ". To trust that backup, replace "
                + nodeDirectory
                + " with it; otherwise remove it");
      }
    }
  }
}
