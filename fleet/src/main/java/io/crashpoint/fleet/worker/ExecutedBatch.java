package io.crashpoint.fleet.worker;

import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.Completion;

/** The results of a batch, with the wall-clock interval in which this worker executed it. */
record ExecutedBatch(Completion completed, long startedAtMillis, long elapsedMillis) {
  Batch getBatch() {
    return completed.batch();
  }
}
