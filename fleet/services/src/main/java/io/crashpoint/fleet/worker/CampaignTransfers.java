package io.crashpoint.fleet.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.message.TaskKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Answers the executor's calls from a coordinator, and caches artifacts while their campaigns are
 * open.
 */
final class CampaignTransfers {
  /** Longer than a failover of the store. */
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final long CACHED_BYTES = 32 << 20;

  private final CoordinatorClient client;
  private final Path directory;
  private final Cache<String, byte[]> contents =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_BYTES)
          .weigher((String hash, byte[] content) -> content.length)
          .expireAfterAccess(TIMEOUT)
          .build();
  private final Map<Path, Set<String>> campaignIdsByFile = new HashMap<>();

  /** Deletes what an earlier process has left in {@code directory}. */
  CampaignTransfers(CoordinatorClient client, Path directory) throws IOException {
    this.client = client;
    this.directory = PrivateDirectories.createEmptyDirectory(directory).toAbsolutePath();
  }

  byte[] answerCall(ExecutorMessage.Call call) throws IOException, InterruptedException {
    return switch (call.operation()) {
      case READ_SPECIFICATION ->
          client.retryRequest(TIMEOUT, () -> client.fetchSpecification(call.campaignId()));
      case READ_MERGE_INPUT ->
          client.retryRequest(
              TIMEOUT,
              () ->
                  client.fetchMergeInput(
                      new TaskKey(call.campaignId(), Long.parseLong(readText(call)))));
      case READ_ARTIFACT -> readArtifact(readText(call));
      case WRITE_ARTIFACT ->
          client
              .retryRequest(
                  TIMEOUT, () -> client.uploadArtifact(call.campaignId(), call.argument()))
              .getBytes(StandardCharsets.UTF_8);
      case LOCATE_ARTIFACT ->
          saveFile(call.campaignId(), readText(call), readArtifact(readText(call)))
              .toString()
              .getBytes(StandardCharsets.UTF_8);
    };
  }

  private static String readText(ExecutorMessage.Call call) {
    return new String(call.argument(), StandardCharsets.UTF_8);
  }

  private byte[] readArtifact(String hash) throws IOException, InterruptedException {
    byte[] content = contents.getIfPresent(hash);
    if (content == null) {
      content = client.retryRequest(TIMEOUT, () -> client.fetchArtifact(hash));
      contents.put(hash, content);
    }
    return content;
  }

  private synchronized Path saveFile(String campaignId, String hash, byte[] content)
      throws IOException {
    Path file = directory.resolve(hash + ".jar");
    if (!campaignIdsByFile.containsKey(file)) {
      try {
        Files.write(file, content);
      } catch (IOException exception) {
        Files.deleteIfExists(file);
        throw exception;
      }
    }
    campaignIdsByFile.computeIfAbsent(file, unused -> new HashSet<>()).add(campaignId);
    return file;
  }

  /** Deletes the files that only {@code campaignId} uses. */
  synchronized void closeCampaign(String campaignId) {
    campaignIdsByFile.forEach(
        (file, campaignIds) -> {
          if (campaignIds.remove(campaignId) && campaignIds.isEmpty()) {
            file.toFile().delete();
          }
        });
    campaignIdsByFile.values().removeIf(Set::isEmpty);
  }
}
