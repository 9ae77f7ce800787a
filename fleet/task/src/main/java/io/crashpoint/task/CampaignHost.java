package io.crashpoint.task;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Takes a campaign from its submission to its outcome: this process, or a fleet. */
public interface CampaignHost extends ArtifactStore {
  /** Returns the id of the campaign. */
  String submitCampaign(Submission submission) throws IOException, InterruptedException;

  /**
   * Waits for the outcome, and passes the progress to {@code listener} meanwhile.
   *
   * @throws IOException with the cause if there will be none: the campaign was cancelled, failed or
   *     was rolled back, or no worker or coordinator is in contact
   */
  CampaignOutcome followCampaign(String campaignId, Consumer<CampaignProgress> listener)
      throws IOException, InterruptedException;

  /** Writes the attachments of all completed tasks to {@code output}, in the order of task ids. */
  void copyAttachments(String campaignId, OutputStream output)
      throws IOException, InterruptedException;

  /** Returns the content of each of {@code hashes}, in their order. */
  default List<byte[]> readArtifacts(List<String> hashes) throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (String hash : hashes) {
      contents.add(readArtifact(hash));
    }
    return contents;
  }

  /** Records that a client has the outcome, so that the campaign may be pruned. */
  void markReported(String campaignId) throws IOException, InterruptedException;
}
