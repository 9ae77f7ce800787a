package io.crashpoint.ledger.message;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.task.ListedTask;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How an attempt ended. Exactly one of {@code result}, {@code merge}, {@code mergePartHashes} and
 * {@code failure} is set.
 *
 * @param cpuMillis the attempt's CPU time; a spool file of release 0.4.0 lacks it
 * @param uploadedHashes the artifacts of its campaign that its result or merge may name, and that
 *     the ledger has acknowledged during the attempt
 * @param mergePartHashes the artifacts that hold an encoded merge result which is too large for a
 *     request, in order. The ledger deletes them, so they are not among {@code uploadedHashes}.
 */
public record Completion(
    Lease lease,
    @Nullable TaskResult result,
    @Nullable MergeResult merge,
    @Nullable Failure failure,
    long cpuMillis,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> uploadedHashes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> mergePartHashes) {
  /** The size of each of {@code mergePartHashes} but the last, and of the largest whole merge. */
  public static final int MERGE_PART_BYTES = 16 << 20;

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
    mergePartHashes = mergePartHashes.stream().map(Transaction::sanitizeText).toList();
    boolean hasParts = !mergePartHashes.isEmpty();
    if (Stream.of(result, merge, failure).filter(Objects::nonNull).count() != (hasParts ? 0 : 1)
        || (lease.getKey().isMerge() ? result != null : merge != null || hasParts)) {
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
    this(lease, result, merge, failure, 0, List.of(), List.of());
  }

  public Completion withCpuMillis(long millis) {
    return new Completion(lease, result, merge, failure, millis, uploadedHashes, mergePartHashes);
  }

  public Completion withUploadedHashes(List<String> hashes) {
    return new Completion(lease, result, merge, failure, cpuMillis, hashes, mergePartHashes);
  }

  /** Stores one part of a merge result as an artifact of its campaign, and returns the hash. */
  public interface PartWriter {
    String writePart(byte[] part) throws IOException;
  }

  /** Passes a {@code merge} of over {@link #MERGE_PART_BYTES} to {@code writer}. */
  public static Completion createMerge(Lease lease, MergeResult merge, PartWriter writer)
      throws IOException {
    byte[] encoded = Codec.encodeValue(merge);
    if (encoded.length <= MERGE_PART_BYTES) {
      return new Completion(lease, null, merge, null);
    }
    List<String> hashes = new ArrayList<>();
    for (int start = 0; start < encoded.length; ) {
      int end = start + Math.min(MERGE_PART_BYTES, encoded.length - start);
      hashes.add(writer.writePart(Arrays.copyOfRange(encoded, start, end)));
      start = end;
    }
    return new Completion(lease, null, null, null, 0, List.of(), hashes);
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
