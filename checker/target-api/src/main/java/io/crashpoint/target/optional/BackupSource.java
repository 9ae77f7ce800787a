package io.crashpoint.target.optional;

import java.io.InputStream;
import java.util.concurrent.CompletionStage;

/** Implemented by the node of a target whose backup tools have {@code ONLINE_BACKUP}. */
public interface BackupSource {
  /**
   * Opens a backup that includes every operation which completed before this call. Any node may be
   * asked, and may refuse. The caller reads the stream while the node runs on, and closes it. A
   * read fails only after an I/O error.
   */
  default CompletionStage<InputStream> openBackup() {
    throw new UnsupportedOperationException("the adapter does not implement openBackup");
  }
}
