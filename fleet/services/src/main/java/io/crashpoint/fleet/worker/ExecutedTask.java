package io.crashpoint.fleet.worker;

import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.TaskResult;

/** A completion, with the wall-clock interval in which this worker executed its task. */
record ExecutedTask(
    Completion completion, long startedAtMillis, long elapsedMillis, long cpuMillis) {
  TaskKey getKey() {
    return completion.lease().getKey();
  }

  Acknowledgement createAcknowledgement(CompletionOutcome outcome) {
    TaskResult result = completion.result();
    return new Acknowledgement(
        Acknowledgement.FORMAT_VERSION,
        getKey().campaignId(),
        getKey().taskId(),
        result == null ? 0 : result.digest(),
        outcome,
        startedAtMillis,
        elapsedMillis,
        cpuMillis,
        System.currentTimeMillis());
  }
}
