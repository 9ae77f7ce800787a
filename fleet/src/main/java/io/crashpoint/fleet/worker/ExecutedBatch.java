package io.crashpoint.fleet.worker;

import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.ledger.Batch;

/** The results of a batch, with the wall-clock interval in which this worker executed it. */
record ExecutedBatch(Messages.BatchResults completed, long startedAtMillis, long elapsedMillis) {
  Batch getBatch() {
    return completed.batch();
  }
}
