package io.crashpoint.campaign.remote;

import io.crashpoint.campaign.task.TaskCodec;
import io.crashpoint.explorer.SearchSnapshot;
import io.crashpoint.task.ArtifactStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Function;

/** Stores each search snapshot once, as an artifact, and keeps the latest ones decoded. */
final class SnapshotArtifacts {
  private static final int MAX_CACHED_COUNT = 4;

  private record Entry(String hash, SearchSnapshot snapshot) {}

  private final ArtifactStore artifacts;
  private final TaskCodec codec = new TaskCodec();
  private final ArrayDeque<Entry> cache = new ArrayDeque<>();

  SnapshotArtifacts(ArtifactStore artifacts) {
    this.artifacts = artifacts;
  }

  /** Returns a codec that encodes snapshots, texts and summary batches as their hashes. */
  TaskCodec createCodec() {
    return createArtifactCodec(this::writeSnapshot, this::readSnapshot);
  }

  /** Returns a codec that decodes every snapshot as an empty one. */
  TaskCodec createCodecWithoutSnapshots() {
    return createArtifactCodec(snapshot -> "", hash -> SearchSnapshot.createEmpty());
  }

  private TaskCodec createArtifactCodec(
      Function<SearchSnapshot, String> writer, Function<String, SearchSnapshot> reader) {
    return new TaskCodec(
        writer,
        reader,
        text -> TextArtifact.writeText(artifacts, text),
        hash -> new TextArtifact(artifacts, hash),
        batch -> SummaryBatchArtifact.writeBatch(artifacts, codec, batch),
        hash -> new SummaryBatchArtifact(artifacts, codec, hash));
  }

  synchronized List<String> listCachedHashes() {
    return cache.stream().map(Entry::hash).toList();
  }

  private synchronized String writeSnapshot(SearchSnapshot snapshot) {
    for (Entry entry : cache) {
      if (entry.snapshot().equals(snapshot)) {
        return entry.hash();
      }
    }
    try {
      return addEntry(artifacts.writeArtifact(codec.encodeValue(snapshot)), snapshot).hash();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private synchronized SearchSnapshot readSnapshot(String hash) {
    for (Entry entry : cache) {
      if (entry.hash().equals(hash)) {
        return entry.snapshot();
      }
    }
    try {
      return addEntry(hash, codec.decodeValue(artifacts.readArtifact(hash), SearchSnapshot.class))
          .snapshot();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Entry addEntry(String hash, SearchSnapshot snapshot) {
    if (cache.size() == MAX_CACHED_COUNT) {
      cache.removeLast();
    }
    cache.addFirst(new Entry(hash, snapshot));
    return cache.getFirst();
  }
}
