package io.crashpoint.fleet.protocol;

import io.crashpoint.explorer.plan.Round;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Reads and decodes the next rounds on another thread, while the caller plans from the last. */
public final class Prefetcher<T> {
  private static final int RUNS_PER_READ = 16_000;
  private static final int MAX_ROUNDS_PER_READ = 4;

  /** Reads up to {@code maxRoundCount} closed rounds from {@code firstRoundIndex}. */
  public interface Reader<T> {
    T readRounds(int firstRoundIndex, int maxRoundCount) throws IOException, InterruptedException;
  }

  private final Reader<T> reader;
  private final ToIntFunction<T> roundCounter;
  private @Nullable FutureTask<T> nextRead;

  /** {@code roundCounter} returns the number of rounds in a value of {@code reader}. */
  public Prefetcher(Reader<T> reader, ToIntFunction<T> roundCounter) {
    this.reader = reader;
    this.roundCounter = roundCounter;
  }

  /**
   * Reads from {@code oldest}. The caller must have closed every round that earlier calls returned.
   */
  public T readRounds(Round oldest) throws IOException, InterruptedException {
    int maxRoundCount =
        Math.max(
            1, Math.min(MAX_ROUNDS_PER_READ, RUNS_PER_READ / Math.max(1, oldest.tasks().size())));
    FutureTask<T> started = nextRead;
    nextRead = null;
    T value =
        started == null ? reader.readRounds(oldest.index(), maxRoundCount) : waitForRead(started);
    int roundCount = roundCounter.applyAsInt(value);
    if (roundCount == maxRoundCount) {
      nextRead =
          new FutureTask<>(() -> reader.readRounds(oldest.index() + roundCount, maxRoundCount));
      Thread thread = new Thread(nextRead, "prefetch");
      thread.setDaemon(true);
      thread.start();
    }
    return value;
  }

  /** Returns whether the last read was full, so that more rounds may be closed already. */
  public boolean isBehind() {
    return nextRead != null;
  }

  private T waitForRead(FutureTask<T> started) throws IOException, InterruptedException {
    try {
      return started.get();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      if (exception.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException(exception);
    }
  }
}
