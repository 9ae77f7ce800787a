package io.crashpoint.fleet;

import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.fleet.replica.ReplicaConfig;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.database.SqliteFiles;
import io.crashpoint.ledger.replica.LedgerBackups;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a fleet's secrets and first state, in one subdirectory for each kind of machine. */
public final class FleetSetup {
  private static final List<String> ROLES = List.of("worker", "submitter");

  private final Path directory;
  private final Path coordinatorDirectory;

  public FleetSetup(Path directory) throws IOException {
    this.directory = directory;
    coordinatorDirectory = PrivateDirectories.createDirectory(directory.resolve("coordinator"));
  }

  /**
   * Throws {@link IllegalArgumentException} if a self-signed certificate exists and lacks one of
   * {@code hosts}.
   */
  public void checkCertificate(List<String> hosts) throws IOException {
    Path certificateFile = coordinatorDirectory.resolve(CoordinatorSettings.CERTIFICATE_FILE);
    List<String> missingHosts =
        Files.exists(certificateFile)
            ? Certificates.listMissingHosts(certificateFile, hosts)
            : List.of();
    if (!missingHosts.isEmpty()) {
      throw new IllegalArgumentException(
          certificateFile
              + " is not valid for "
              + String.join(", ", missingHosts)
              + "; delete it to generate a new certificate, which all machines and submitters then need");
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if {@link #createSecrets} would replace a token that
   * has been handed out, as it would after the coordinator's directory was moved away.
   */
  public void checkTokens() {
    for (String role : ROLES) {
      Path tokenFile = coordinatorDirectory.resolve(role + ".token");
      Path environmentFile = directory.resolve(role).resolve("token.env");
      if (Files.exists(environmentFile) && !Files.exists(tokenFile)) {
        throw new IllegalArgumentException(
            tokenFile
                + " is missing; copy "
                + coordinatorDirectory
                + " back from a coordinator, or delete "
                + environmentFile
                + " to generate a new token");
      }
    }
  }

  /** Creates the tokens and a certificate for {@code hosts}, but keeps those that exist. */
  public void createSecrets(List<String> hosts) throws IOException, InterruptedException {
    Path certificateFile = coordinatorDirectory.resolve(CoordinatorSettings.CERTIFICATE_FILE);
    if (!Files.exists(certificateFile)) {
      Certificates.createCertificate(
          certificateFile, coordinatorDirectory.resolve(CoordinatorSettings.KEY_FILE), hosts);
    }
    for (String role : ROLES) {
      Path roleDirectory = PrivateDirectories.createDirectory(directory.resolve(role));
      AccessToken token =
          AccessToken.readOrCreateFile(coordinatorDirectory.resolve(role + ".token"));
      AtomicFiles.replaceFile(
          roleDirectory.resolve("token.env"),
          AccessToken.ENVIRONMENT_VARIABLE + "=" + token.getValue() + "\n");
      AtomicFiles.replaceFile(
          roleDirectory.resolve(CoordinatorSettings.CERTIFICATE_FILE),
          Files.readString(certificateFile));
    }
  }

  /** Returns whether {@link #createSecrets} would generate nothing. */
  public boolean hasSecrets() {
    return Stream.of(
            CoordinatorSettings.CERTIFICATE_FILE,
            CoordinatorSettings.WORKER_TOKEN_FILE,
            CoordinatorSettings.SUBMITTER_TOKEN_FILE)
        .map(coordinatorDirectory::resolve)
        .allMatch(Files::exists);
  }

  public Path locateReplica(int memberId) {
    return directory.resolve("replica-" + memberId);
  }

  /**
   * Creates the cluster {@code config}. Its new id and peer secrets keep the replicas of any
   * earlier one out. An interrupted call leaves no replicas.json for it.
   *
   * @param sources what {@link #fillDirectories} accepts
   */
  public void createReplicas(ReplicaConfig config, List<String> sources)
      throws IOException, InterruptedException {
    createReplicas(config, sources, false);
  }

  /**
   * For {@code acceptMissingEntries}, see {@link LedgerBackups#restoreDirectories(List, boolean)}.
   */
  public void createReplicas(
      ReplicaConfig config, List<String> sources, boolean acceptMissingEntries)
      throws IOException, InterruptedException {
    List<Path> destinations =
        IntStream.range(0, config.replicas().size()).mapToObj(this::locateReplica).toList();
    for (Path destination : destinations) {
      if (Files.exists(destination)) {
        throw new IllegalArgumentException(
            destination + " exists, and may hold a ledger; move it away to create a new one");
      }
    }
    Path temporaryDirectory =
        PrivateDirectories.createEmptyDirectory(directory.resolve("init.tmp"));
    try {
      List<Path> drafts =
          destinations.stream()
              .map(path -> temporaryDirectory.resolve(path.getFileName()))
              .toList();
      fillDirectories(
          new LedgerBackups(drafts, temporaryDirectory, config.clusterId()),
          sources,
          acceptMissingEntries);
      Files.deleteIfExists(coordinatorDirectory.resolve(ReplicaConfig.PEER_TOKEN_FILE));
      AccessToken.readOrCreateFile(coordinatorDirectory.resolve(ReplicaConfig.PEER_TOKEN_FILE));
      Certificates.createCertificate(
          coordinatorDirectory.resolve(ReplicaConfig.PEER_CERTIFICATE_FILE),
          coordinatorDirectory.resolve(ReplicaConfig.PEER_KEY_FILE),
          List.of("crashpoint-peer"));
      for (int memberId = 0; memberId < drafts.size(); memberId++) {
        Files.move(
            drafts.get(memberId), destinations.get(memberId), StandardCopyOption.ATOMIC_MOVE);
      }
      AtomicFiles.syncPath(directory);
      config.writeConfig(coordinatorDirectory);
    } finally {
      Files.delete(PrivateDirectories.createEmptyDirectory(temporaryDirectory));
    }
  }

  /**
   * {@code sources} is empty, the directories of stopped replicas, or one of: a JDBC URL, a file
   * with one, a SQLite ledger, or a backup. The content of a file decides, not its name.
   */
  private static void fillDirectories(
      LedgerBackups backups, List<String> sources, boolean acceptMissingEntries)
      throws IOException, InterruptedException {
    if (sources.isEmpty()) {
      backups.formatDirectories();
      return;
    }
    if (sources.size() == 1 && sources.get(0).startsWith("jdbc:postgresql:")) {
      backups.importDatabase(sources.get(0));
      return;
    }
    List<Path> paths = sources.stream().map(Path::of).toList();
    Path path = paths.get(0);
    if (paths.stream().allMatch(Files::isDirectory)) {
      reportOmittedCampaigns(backups.restoreDirectories(paths, acceptMissingEntries));
    } else if (paths.size() > 1 || !Files.isRegularFile(path)) {
      throw new IllegalArgumentException(
          "--from must be one existing file, one jdbc:postgresql: URL, or existing directories");
    } else if (SqliteFiles.isDatabase(path)) {
      backups.importDatabase("jdbc:sqlite:" + path.toUri());
    } else if (holdsUrl(path)) {
      backups.importDatabase(CoordinatorSettings.readDatabaseUrl(path));
    } else {
      reportOmittedCampaigns(backups.restoreArchive(path));
    }
  }

  private static boolean holdsUrl(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return new String(input.readNBytes(1 << 10), StandardCharsets.UTF_8)
          .matches("(?s)[\\s\uFEFF]*jdbc:.*");
    }
  }

  private static void reportOmittedCampaigns(Set<String> campaignIds) {
    for (String campaignId : campaignIds) {
      System.err.println(
          "warning: campaign "
              + campaignId
              + " is not restored, because no --from source has an intact copy of one of its files");
    }
  }
}
