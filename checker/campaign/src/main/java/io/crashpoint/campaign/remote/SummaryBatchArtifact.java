package io.crashpoint.campaign.remote;

import io.crashpoint.campaign.task.TaskCodec;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.explorer.plan.SummaryBatch;
import io.crashpoint.task.ArtifactStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Keeps a batch of summaries, about 1 MB, out of the state that every merge rewrites. */
record SummaryBatchArtifact(ArtifactStore artifacts, TaskCodec codec, String hash)
    implements SummaryBatch {
  /** Returns the hash of the artifact that holds {@code batch}. */
  static String writeBatch(ArtifactStore artifacts, TaskCodec codec, SummaryBatch batch) {
    try {
      return batch instanceof SummaryBatchArtifact stored
          ? stored.hash()
          : artifacts.writeArtifact(codec.encodeValue(batch.readSummaries()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public List<SearchSummary> readSummaries() {
    try {
      return List.of(codec.decodeValue(artifacts.readArtifact(hash), SearchSummary[].class));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
