package io.crashpoint.ledger.message;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.task.ListedTask;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskResult;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How an attempt ended. Exactly one of {@code result}, {@code merge} and {@code failure} is set.
 *
 * @param cpuMillis the attempt's CPU time; a spool file of release 0.4.0 lacks it
 * @param uploadedHashes the artifacts of its campaign that its result or merge may name, and that
 *     the ledger has acknowledged during the attempt
 */
public record Completion(
    Lease lease,
    @Nullable TaskResult result,
    @Nullable MergeResult merge,
    @Nullable Failure failure,
    long cpuMillis,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> uploadedHashes) {
  /** What ended an attempt without a result. */
  public enum Cause {
    /** The task, as far as the worker can tell. */
    TASK,
    /** A fault of the worker, such as a full disk. */
    WORKER,
    /** The task alone exhausted a heap that is too small for the largest runs. */
    SMALL_HEAP,
    /** Another task, whose JVM the worker ended, or another attempt that replaces this one. */
    OTHER_TASK
  }

  /** Why an attempt has no result. */
  public record Failure(Cause cause, String message, String lastStep) {
    public Failure {
      Objects.requireNonNull(cause, "cause");
      message = Transaction.sanitizeText(message);
      lastStep = Transaction.sanitizeText(lastStep);
    }
  }

  /**
   * A malformed completion would fail the transaction that it shares with those of other workers.
   */
  public Completion {
    if (Stream.of(result, merge, failure).filter(Objects::nonNull).count() != 1
        || (lease.getKey().isMerge() ? result != null : merge != null)) {
      throw new IllegalArgumentException(
          lease.getKey() + " needs either a result of its kind or a failure");
    }
    uploadedHashes = uploadedHashes.stream().map(Transaction::sanitizeText).toList();
    if (result != null) {
      Objects.requireNonNull(result.summary(), "result.summary");
      Objects.requireNonNull(result.attachment(), "result.attachment");
    }
    if (merge != null) {
      checkMerge(merge);
    }
  }

  /** Creates a completion without CPU time or uploads. */
  public Completion(
      Lease lease,
      @Nullable TaskResult result,
      @Nullable MergeResult merge,
      @Nullable Failure failure) {
    this(lease, result, merge, failure, 0, List.of());
  }

  public Completion withCpuMillis(long millis) {
    return new Completion(lease, result, merge, failure, millis, uploadedHashes);
  }

  public Completion withUploadedHashes(List<String> hashes) {
    return new Completion(lease, result, merge, failure, cpuMillis, hashes);
  }

  public static Completion createFailure(Lease lease, String message, String lastStep) {
    return new Completion(lease, null, null, new Failure(Cause.TASK, message, lastStep));
  }

  /** Throws an unchecked exception if the ledger could not store {@code merge}. */
  public static void checkMerge(MergeResult merge) {
    Objects.requireNonNull(merge.state(), "merge.state");
    Objects.requireNonNull(merge.progress().findings(), "merge.progress.findings");
    for (ListedTask listed : merge.tasks()) {
      Objects.requireNonNull(listed.task().input(), "task.input");
      long id = listed.task().id();
      if (id <= TaskKey.LAST_MERGE_ID || id >= Task.FIRST_SERIES_ID) {
        throw new IllegalArgumentException("a listed task has the reserved id " + id);
      }
    }
  }
}
