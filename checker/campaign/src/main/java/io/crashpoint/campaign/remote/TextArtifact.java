package io.crashpoint.campaign.remote;

import io.crashpoint.report.evidence.StoredText;
import io.crashpoint.task.ArtifactStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/**
 * A text that the task which made it has stored, as it will be in the output directory. Merges pass
 * on only its hash, so the last one neither reads nor uploads a finding's files.
 */
record TextArtifact(ArtifactStore artifacts, String hash) implements StoredText {
  /** Returns the hash of the artifact that holds {@code text}. */
  static String writeText(ArtifactStore artifacts, StoredText text) {
    try {
      return text instanceof TextArtifact stored
          ? stored.hash()
          : artifacts.writeArtifact(text.readText().getBytes(StandardCharsets.UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public String readText() {
    try {
      return new String(artifacts.readArtifact(hash), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
