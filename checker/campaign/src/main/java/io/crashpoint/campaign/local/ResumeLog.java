package io.crashpoint.campaign.local;

import com.dynatrace.hash4j.hashing.Hashing;
import io.crashpoint.campaign.task.CampaignTaskExecutor;
import io.crashpoint.campaign.task.TaskCodec;
import io.crashpoint.campaign.task.TaskOutput;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.task.CheckerId;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The finished search tasks of a local campaign, in the order in which they were merged. Merging
 * them again restores an interrupted campaign. Each record is a length and a checksummed value, so
 * a torn tail only repeats tasks.
 */
public final class ResumeLog implements Closeable {
  /** Starting the codec costs more than repeating a shorter campaign would. */
  private static final Duration FIRST_WRITE_DELAY = Duration.ofSeconds(5);

  private final Path file;
  private final long firstWriteNanos = System.nanoTime() + FIRST_WRITE_DELAY.toNanos();
  private final List<CampaignTaskExecutor.Execution> unwritten = new ArrayList<>();
  private @Nullable TaskCodec codec;
  private @Nullable RandomAccessFile access;
  private boolean sealed;
  private boolean hasError;
  private boolean deferred;

  /** Another build of the checker, or another {@code campaignKey}, has another file. */
  public ResumeLog(Path directory, String campaignKey) {
    long hash = Hashing.komihash5_0().hashCharsToLong(campaignKey + CheckerId.computeId());
    file = directory.resolve("resume-" + RunResult.formatDigest(hash) + ".log");
  }

  /** Returns the next stored task, or null once all are read. */
  CampaignTaskExecutor.@Nullable Execution readNext() throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    RandomAccessFile input = openFile();
    long start = input.getFilePointer();
    try {
      int length = input.readInt();
      byte[] bytes = new byte[(int) Math.max(0, Math.min(length, input.length() - start))];
      input.readFully(bytes);
      return getCodec().decodeValue(bytes, CampaignTaskExecutor.Execution.class);
    } catch (IOException tornTail) {
      input.setLength(start);
      return null;
    }
  }

  /** Stores nothing from the first task that was cut short or has no summary. */
  void appendTask(CampaignTaskExecutor.Execution execution) throws IOException {
    if (execution.output() instanceof TaskOutput.Searched searched) {
      sealed |= searched.summary().end() == SearchSummary.End.STOPPED;
      hasError |= StoredTasks.hasError(searched.summary());
    } else {
      sealed = true;
    }
    if (!sealed) {
      unwritten.add(execution);
    }
    if (!sealed && !deferred && System.nanoTime() - firstWriteNanos >= 0) {
      writeTasks();
    }
  }

  /**
   * Makes only {@link #close} write tasks, which suits a JVM whose lifetime is short and bounded.
   */
  void deferWrites() {
    deferred = true;
  }

  /** Returns whether a campaign that continues from this log repeats no appended task. */
  boolean isComplete() {
    return !sealed && !hasError;
  }

  /** Deletes the log, so that the same campaign next starts at its first run. */
  public void deleteLog() throws IOException {
    unwritten.clear();
    close();
    Files.deleteIfExists(file);
  }

  private void writeTasks() throws IOException {
    // After a failed write, close must not append the same tasks again.
    List<CampaignTaskExecutor.Execution> executions = List.copyOf(unwritten);
    unwritten.clear();
    for (CampaignTaskExecutor.Execution execution : executions) {
      byte[] bytes = getCodec().encodeValue(execution);
      openFile()
          .write(
              ByteBuffer.allocate(Integer.BYTES + bytes.length)
                  .putInt(bytes.length)
                  .put(bytes)
                  .array());
    }
  }

  private RandomAccessFile openFile() throws IOException {
    if (access == null) {
      access = new RandomAccessFile(file.toFile(), "rw");
    }
    return access;
  }

  private TaskCodec getCodec() {
    if (codec == null) {
      codec = new TaskCodec();
    }
    return codec;
  }

  @Override
  public void close() throws IOException {
    writeTasks();
    if (access != null) {
      access.close();
    }
  }
}
