package io.crashpoint.campaign.remote;

import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Sends several transfers of output files at once, since each waits for a round trip or a commit.
 */
final class ParallelTransfers {
  private static final int THREAD_COUNT = 4;

  /** Uploads or downloads one file. */
  interface Transfer<T, R> {
    R transferValue(T value) throws IOException;
  }

  private ParallelTransfers() {}

  /** Returns the result of {@code transfer} for each value of {@code files}, by the same name. */
  static <T, R> SortedMap<String, R> transferValues(Map<String, T> files, Transfer<T, R> transfer)
      throws IOException, InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      Map<String, Future<R>> futures = new TreeMap<>();
      files.forEach(
          (name, value) -> futures.put(name, pool.submit(() -> transfer.transferValue(value))));
      SortedMap<String, R> results = new TreeMap<>();
      for (Map.Entry<String, Future<R>> future : futures.entrySet()) {
        results.put(future.getKey(), future.getValue().get());
      }
      return results;
    } catch (ExecutionException exception) {
      throw new IOException("cannot transfer an output file: " + exception.getCause(), exception);
    } finally {
      pool.shutdownNow();
    }
  }
}
