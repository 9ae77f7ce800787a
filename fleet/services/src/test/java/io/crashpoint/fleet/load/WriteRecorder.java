package io.crashpoint.fleet.load;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.CheckerId;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Uploads files and submits campaigns until it is killed, and prints each acknowledgement for
 * benchmarks/fleet-record. It repeats nothing, so no later request can hide a loss.
 */
public final class WriteRecorder {
  /** Half of the files are small enough to be rows. */
  private static final int MAX_FILE_BYTES = 128 << 10;

  private WriteRecorder() {}

  /** The arguments are URLS DELAY_MILLIS. */
  public static void main(String[] arguments) throws InterruptedException {
    CoordinatorClient client =
        new CoordinatorClient(
            Arrays.stream(arguments[0].split(",")).map(URI::create).toList(),
            AccessToken.findInEnvironment(),
            Path.of(System.getenv("CRASHPOINT_CERTIFICATE")),
            CheckerId.computeId());
    while (true) {
      Thread.sleep(Long.parseLong(arguments[1]));
      try {
        int byteCount = ThreadLocalRandom.current().nextInt(16, MAX_FILE_BYTES);
        String hash = client.uploadArtifact(LoadGenerator.createBytes(byteCount));
        printAcknowledgement("file", hash);
        String id = HexFormat.of().formatHex(LoadGenerator.createBytes(6));
        printAcknowledgement("campaign", client.submitCampaign(id, createSubmission(hash)));
      } catch (IOException exception) {
        System.err.println(System.currentTimeMillis() + " " + exception.getMessage());
      }
    }
  }

  /** The campaign has its outcome at once, so it needs no worker. */
  private static Submission createSubmission(String hash) {
    MergeResult plan =
        new MergeResult(
            new byte[0],
            List.of(),
            null,
            true,
            new CampaignProgress(0, 0, 0, 0, 0, 0, List.of()),
            new CampaignOutcome("incomplete", "it has no task", List.of(), new TreeMap<>()));
    return new Submission(hash, new byte[0], List.of(hash), Map.of(), 0, null, 1, Map.of(), plan);
  }

  private static void printAcknowledgement(String kind, String key) {
    System.out.printf(
        "{\"%s\":\"%s\",\"answered_at_millis\":%d}%n", kind, key, System.currentTimeMillis());
  }
}
