package io.crashpoint.campaign.remote;

import io.crashpoint.campaign.finding.EvidenceSource;
import io.crashpoint.campaign.task.TaskCodec;
import io.crashpoint.report.evidence.RenderedEvidence;
import io.crashpoint.task.ArtifactStore;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Keeps the evidence of a finding, about 100 KB, out of the state that every merge rewrites. */
record EvidenceArtifact(ArtifactStore artifacts, TaskCodec codec, String hash)
    implements EvidenceSource {
  /** Returns the hash of the artifact that holds {@code source}. */
  static String writeEvidence(ArtifactStore artifacts, TaskCodec codec, EvidenceSource source) {
    try {
      return source instanceof EvidenceArtifact stored
          ? stored.hash()
          : artifacts.writeArtifact(codec.encodeValue(source.readEvidence()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public RenderedEvidence readEvidence() {
    try {
      return codec.decodeValue(artifacts.readArtifact(hash), RenderedEvidence.class);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
