package io.crashpoint.fleet.worker;

import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Revision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest revision of each campaign that this worker has served. It outlasts a restart, so that
 * a restored ledger learns what it has lost.
 */
final class RevisionFile {
  private static final Logger LOG = LoggerFactory.getLogger(RevisionFile.class);
  private static final int MAX_CAMPAIGN_COUNT = 100;

  private record Content(Map<String, Revision> revisions) {}

  private final Path file;

  /** By campaign id, least recently updated first. */
  private final Map<String, Revision> revisions = new LinkedHashMap<>();

  private boolean failing;

  RevisionFile(Path file) {
    this.file = file;
    try {
      if (Files.exists(file)) {
        revisions.putAll(
            Codec.decodeValue(ChecksumFiles.readFile(file), Content.class).revisions());
      }
    } catch (IOException | IllegalArgumentException exception) {
      LOG.warn("ignoring the damaged file {}: {}", file, exception.toString());
    }
  }

  Map<String, Revision> getRevisions() {
    return Collections.unmodifiableMap(revisions);
  }

  void setRevision(String campaignId, Revision revision) {
    revisions.remove(campaignId);
    revisions.put(campaignId, revision);
    if (revisions.size() > MAX_CAMPAIGN_COUNT) {
      revisions.remove(revisions.keySet().iterator().next());
    }
  }

  /** After a failure, the file keeps its older revisions. */
  void saveRevisions() {
    Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
    try {
      ChecksumFiles.writeFile(partialFile, Codec.encodeValue(new Content(revisions)));
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
      failing = false;
    } catch (IOException exception) {
      if (!failing) {
        LOG.warn("cannot write {}: {}", file, exception.toString());
      }
      failing = true;
    }
  }
}
