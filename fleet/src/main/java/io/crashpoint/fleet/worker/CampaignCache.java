package io.crashpoint.fleet.worker;

import io.crashpoint.explorer.execution.HeapEstimate;
import io.crashpoint.fleet.protocol.CampaignSpecification;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The specifications, jars and coverage of the campaigns that this worker has served last. */
final class CampaignCache {
  static final int MAX_ENTRY_COUNT = 8;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

  /**
   * @param rounds the encoded new keys of each round from 0, guarded by the entry
   */
  record Entry(
      String id,
      CampaignSpecification specification,
      HeapEstimate heapEstimate,
      List<byte[]> rounds) {
    synchronized int getRoundCount() {
      return rounds.size();
    }

    synchronized Messages.KeyDelta getKeys(int firstRoundIndex) {
      int firstIndex = Math.min(firstRoundIndex, rounds.size());
      return new Messages.KeyDelta(
          id, firstRoundIndex, List.copyOf(rounds.subList(firstIndex, rounds.size())));
    }

    synchronized void addKeys(Messages.KeyDelta delta) {
      if (delta.campaignId().equals(id) && delta.firstRoundIndex() <= rounds.size()) {
        delta.rounds().stream()
            .skip((long) rounds.size() - delta.firstRoundIndex())
            .forEach(rounds::add);
      }
    }
  }

  private final CoordinatorClient client;
  private final Path artifactDirectory;
  private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  CampaignCache(CoordinatorClient client, Path artifactDirectory) {
    this.client = client;
    this.artifactDirectory = artifactDirectory;
  }

  static Path locateJar(Path artifactDirectory, String hash) {
    return artifactDirectory.resolve(hash + ".jar");
  }

  Map<String, Integer> getRoundCounts() {
    return entries.values().stream().collect(Collectors.toMap(Entry::id, Entry::getRoundCount));
  }

  /**
   * Returns the campaign of {@code batch}, with its jars on disk and the keys of the batch's round.
   */
  Entry prepareBatch(Batch batch, List<Messages.KeyDelta> deltas)
      throws IOException, InterruptedException {
    Entry cached = entries.get(batch.campaignId());
    Entry entry = cached == null ? fetchCampaign(batch.campaignId()) : cached;
    deltas.forEach(entry::addKeys);
    while (entry.getRoundCount() <= batch.roundIndex()) {
      entry.addKeys(
          CoordinatorClient.retryRequest(
              FETCH_TIMEOUT, () -> client.fetchKeys(entry.id(), entry.getRoundCount())));
    }
    return entry;
  }

  private Entry fetchCampaign(String campaignId) throws IOException, InterruptedException {
    CampaignSpecification specification = client.fetchSpecification(campaignId);
    Entry entry =
        new Entry(
            campaignId,
            specification,
            HeapEstimate.estimateRun(specification.createCampaign().config()),
            new ArrayList<>());
    for (String hash : specification.listHashes()) {
      Path jar = locateJar(artifactDirectory, hash);
      // Hashing the cached file also catches one that a crash or a full disk left incomplete.
      if (!Files.exists(jar) || !ArtifactTable.computeHash(Files.readAllBytes(jar)).equals(hash)) {
        byte[] content = client.fetchArtifact(hash);
        if (!ArtifactTable.computeHash(content).equals(hash)) {
          throw new IOException("the content of artifact " + hash + " does not have that hash");
        }
        Files.write(jar, content);
      }
    }
    entries.put(campaignId, entry);
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.remove(entries.keySet().iterator().next());
      deleteUnusedJars();
    }
    return entry;
  }

  private void deleteUnusedJars() throws IOException {
    Set<Path> usedJars =
        entries.values().stream()
            .flatMap(entry -> entry.specification().listHashes().stream())
            .map(hash -> locateJar(artifactDirectory, hash))
            .collect(Collectors.toSet());
    try (Stream<Path> jars = Files.list(artifactDirectory)) {
      for (Path jar : jars.filter(file -> !usedJars.contains(file)).toList()) {
        Files.delete(jar);
      }
    }
  }
}
