package io.crashpoint.fleet.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.message.TaskKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;

/** Answers the executor's calls from a coordinator, and caches artifacts. */
final class CampaignTransfers {
  /** Longer than a failover of the store. */
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final long CACHED_BYTES = 32 << 20;
  private static final long MAX_UNUSED_JAR_BYTES = 1L << 30;

  private final CoordinatorClient client;
  private final JarCache jars;
  private final Cache<String, byte[]> contents =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_BYTES)
          .weigher((String hash, byte[] content) -> content.length)
          .expireAfterAccess(TIMEOUT)
          .build();

  CampaignTransfers(CoordinatorClient client, Path directory) throws IOException {
    this.client = client;
    jars = new JarCache(directory, MAX_UNUSED_JAR_BYTES);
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
          jars.locateJar(call.campaignId(), readText(call), () -> fetchArtifact(readText(call)))
              .toString()
              .getBytes(StandardCharsets.UTF_8);
    };
  }

  private static String readText(ExecutorMessage.Call call) {
    return new String(call.argument(), StandardCharsets.UTF_8);
  }

  private byte[] fetchArtifact(String hash) throws IOException, InterruptedException {
    return client.retryRequest(TIMEOUT, () -> client.fetchArtifact(hash));
  }

  private byte[] readArtifact(String hash) throws IOException, InterruptedException {
    byte[] content = contents.getIfPresent(hash);
    if (content == null) {
      content = fetchArtifact(hash);
      contents.put(hash, content);
    }
    return content;
  }

  void closeCampaign(String campaignId) {
    jars.closeCampaign(campaignId);
  }
}
