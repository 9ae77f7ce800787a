package io.crashpoint.simulator.fake;

import io.crashpoint.simulator.fake.prometheus.OwnCursor;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.WeakHashMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Programs with long loops. Each takes the node's data directory. */
public final class LoopingLibrary {
  private static final ThreadLocal<long[]> THREAD_COUNT = new ThreadLocal<>();
  private static long staticCount;
  private static volatile boolean ready;

  private LoopingLibrary() {}

  public static void awaitFlag(Path directory) {
    while (!ready) {}
  }

  public static void pollInTurn(Path directory) {
    List<String> peers = List.of("A", "B", "C", "D", "E");
    for (int index = 0; !peers.get(index).isEmpty(); index = (index + 1) % peers.size()) {}
  }

  public static void repeatFiniteLoops(Path directory) {
    while (!ready) {
      StringBuilder text = new StringBuilder();
      for (double weight = 0; weight < 300; weight++) {
        text.append('x');
      }
      sumNumbers(1_000);
    }
  }

  public static void rewriteSameBytes(Path directory) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve("marker"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      while (!ready) {
        channel.write(ByteBuffer.allocate(1), 0);
      }
    }
  }

  public static void countInLocal(Path directory) {
    for (long count = 0; !ready; count++) {}
  }

  public static void countInStaticField(Path directory) {
    while (increaseStaticCount()) {}
  }

  private static boolean increaseStaticCount() {
    return ++staticCount > 0;
  }

  public static void countInThreadLocal(Path directory) {
    THREAD_COUNT.set(new long[1]);
    while (++THREAD_COUNT.get()[0] > 0) {}
  }

  public static void countInJdk(Path directory) {
    PrimitiveIterator.OfLong counts = LongStream.range(1, Long.MAX_VALUE).iterator();
    while (counts.nextLong() > 0) {}
  }

  public static void countInDirectBuffer(Path directory) {
    LongBuffer counts = ByteBuffer.allocateDirect(4096).asLongBuffer();
    while (counts.put(300, counts.get(300) + 1).get(300) > 0) {}
  }

  public static void countInSharedField(Path directory) {
    while (SharedCounts.incrementField()) {}
  }

  public static void countInSharedAtomic(Path directory) {
    while (SharedCounts.incrementAtomic()) {}
  }

  public static void awaitSharedAtomic(Path directory) {
    while (SharedCounts.readAtomic() >= 0) {}
  }

  public static void countThroughAccessor(Path directory) {
    while (SharedCounts.getCounter().incrementAndGet() > 0) {}
  }

  public static void countInOwnMetric(Path directory) {
    OwnCursor cursor = new OwnCursor();
    while (cursor.advancePosition()) {}
  }

  public static void countInWeakMap(Path directory) {
    Map<String, long[]> counts = new WeakHashMap<>(Map.of("entries", new long[1]));
    while (++counts.get("entries")[0] > 0) {}
  }

  public static void countBehindSoftReference(Path directory) {
    SoftReference<long[]> counts = new SoftReference<>(new long[1]);
    while (++counts.get()[0] > 0) {}
  }

  /** {@code Long.hashCode} is 0 while the two halves are equal. */
  public static void countInBothHalves(Path directory) {
    long[] headAndTail = new long[1];
    while (!ready) {
      headAndTail[0] += (1L << 32) + 1;
    }
  }

  public static void countInFileSize(Path directory) throws IOException {
    Path path = Files.createFile(directory.resolve("segment"));
    while (Files.size(path) < 1_000_000_000) {
      Files.write(path, new byte[1], StandardOpenOption.APPEND);
    }
  }

  public static void countInFilePosition(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(Files.createFile(directory.resolve("segment")))) {
      while (channel.position(channel.position() + 1).position() > 0) {}
    }
  }

  public static void drawUntilRareValue(Path directory) {
    while (ThreadLocalRandom.current().nextLong() != 0) {}
  }

  public static void awaitDeadline(Path directory) {
    long deadlineNanos = System.nanoTime() + 2_000_000_000L;
    while (System.nanoTime() < deadlineNanos) {}
  }

  public static void rereadUntilDeadline(Path directory) throws IOException {
    Path path = Files.writeString(directory.resolve("digest"), "0");
    long deadlineNanos = System.nanoTime() + 100_000_000;
    while (System.nanoTime() < deadlineNanos) {
      staticCount += Files.readAllBytes(path).length;
    }
  }

  /** Never returns, while another thread spins for 150 ms in each second. */
  public static void blockBesideRepeatedWaits(Path directory) {
    startRepeatedWaits();
    while (!ready) {
      LockSupport.park();
    }
  }

  /** Only a trial lets the second loop end in time, although the waits come first. */
  public static void computeBesideRepeatedWaits(Path directory) {
    startRepeatedWaits();
    advanceInSynchronizingCallee(directory);
  }

  private static void startRepeatedWaits() {
    new Thread(
            () -> {
              while (!ready) {
                spinUntil(System.nanoTime() + 150_000_000);
                LockSupport.parkNanos(850_000_000);
              }
            })
        .start();
  }

  private static void spinUntil(long deadlineNanos) {
    while (System.nanoTime() < deadlineNanos) {
      staticCount++;
    }
  }

  /** Each invocation of the inner loop has the same states. */
  public static void countAroundEqualLoops(Path directory) {
    for (long count = 0; !ready; count++) {
      sumNumbers(1_000);
    }
  }

  public static void appendForever(Path directory) throws IOException {
    while (!ready) {
      Files.write(
          directory.resolve("segment"),
          new byte[1 << 20],
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
      sumNumbers(100_000);
    }
  }

  public static void sumManyNumbers(Path directory) {
    sumNumbers(600_000_000);
  }

  private static long sumNumbers(long count) {
    long sum = 0;
    for (long number = 0; number < count; number++) {
      sum += number;
    }
    return sum;
  }

  public static void advanceInSynchronizingCallee(Path directory) {
    int[] remainingCount = {5_000_000};
    BooleanSupplier cursor =
        () -> {
          synchronized (remainingCount) {
            return remainingCount[0]-- > 0;
          }
        };
    while (cursor.getAsBoolean()) {}
  }

  /** Fails if a wait of 1 s is polled at a processor's speed. */
  public static void awaitMapValue(Path directory) {
    Map<String, String> status = new ConcurrentHashMap<>(Map.of("loader", "loading"));
    new Thread(
            () -> {
              LockSupport.parkNanos(1_000_000_000);
              status.put("loader", "ready");
            })
        .start();
    PrimitiveIterator.OfLong polls = LongStream.range(0, Long.MAX_VALUE).iterator();
    while (!status.get("loader").startsWith("ready")) {
      if (polls.nextLong() == 10_000_000) {
        throw new IllegalStateException("excessive poll count");
      }
    }
  }

  /**
   * Looks as if it advanced, since it reassigns a variable. Fails if it gets a processor for 1 s.
   */
  public static void carryValueWhileWaiting(Path directory) {
    new Thread(
            () -> {
              LockSupport.parkNanos(1_000_000_000);
              ready = true;
            })
        .start();
    ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    AtomicLong polls = new AtomicLong();
    while (!ready) {
      polls = pollUnderLock(lock, polls);
    }
  }

  /** Like {@link #carryValueWhileWaiting}, but each iteration has 50 polls in its callees. */
  public static void pollOftenWhileWaiting(Path directory) {
    new Thread(
            () -> {
              LockSupport.parkNanos(1_000_000_000);
              ready = true;
            })
        .start();
    AtomicLong polls = new AtomicLong();
    while (!ready) {
      polls = pollRepeatedly(polls, 50);
      if (polls.get() > 10_000_000) {
        throw new IllegalStateException("excessive poll count");
      }
    }
  }

  private static AtomicLong pollRepeatedly(AtomicLong polls, int count) {
    polls.incrementAndGet();
    return count == 1 ? polls : pollRepeatedly(polls, count - 1);
  }

  /** Fails if the writes of one thread let a busy loop across other threads run at full speed. */
  public static void writeWhileWorkersRestart(Path directory) throws IOException {
    AtomicLong remainingCount = new AtomicLong(20_000);
    startWorker(remainingCount, new CountDownLatch(1));
    for (int count = 0; count < 100; count++) {
      Files.write(directory.resolve("marker"), new byte[1]);
      LockSupport.parkNanos(10_000_000);
    }
    if (remainingCount.getAndSet(0) <= 0) {
      throw new IllegalStateException("excessive worker count");
    }
  }

  /** At the speed of a busy loop, these workers would take longer than a progress check waits. */
  public static void awaitManyWorkers(Path directory) throws InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    startWorker(new AtomicLong(150_000), finished);
    finished.await();
  }

  /** Fails if a worker that reads the clock for each queued request is taken for a busy loop. */
  public static void drainRequestBacklog(Path directory) throws Exception {
    int requestCount = 20_000;
    BlockingQueue<byte[]> requests = new LinkedBlockingQueue<>();
    CountDownLatch handled = new CountDownLatch(requestCount);
    Callable<Void> worker =
        () -> {
          while (true) {
            requests.take();
            System.nanoTime();
            handled.countDown();
          }
        };
    new Thread(new FutureTask<>(worker)).start();
    List<byte[]> backlog = new ArrayList<>();
    try (ServerSocket server = new ServerSocket(7000);
        Socket client = new Socket(InetAddress.getLoopbackAddress(), 7000);
        Socket accepted = server.accept()) {
      while (backlog.size() < requestCount) {
        client.getOutputStream().write(new byte[40]);
        backlog.add(accepted.getInputStream().readNBytes(40));
      }
    }
    requests.addAll(backlog);
    if (!handled.await(10, TimeUnit.MILLISECONDS)) {
      throw new IllegalStateException(handled.getCount() + " requests are still queued");
    }
  }

  /** A real processor makes these 20,000 handoffs in well under a second. */
  public static void awaitHandoffsWithTimeout(Path directory) throws InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    startWorker(new AtomicLong(20_000), finished);
    if (!finished.await(5, TimeUnit.SECONDS)) {
      throw new IllegalStateException("the workers timed out");
    }
  }

  /** Its timeout expires after the workers have ended. */
  public static void timeOutAfterHandoffs(Path directory) throws InterruptedException {
    startWorker(new AtomicLong(10_000), new CountDownLatch(1));
    if (!new CountDownLatch(1).await(5, TimeUnit.SECONDS)) {
      throw new IllegalStateException("the latch timed out");
    }
  }

  /** Fails beside workers that keep restarting, but without a timeout. */
  public static void failDuringHandoffs(Path directory) {
    AtomicLong remainingCount = new AtomicLong(20_000);
    startWorker(remainingCount, new CountDownLatch(1));
    while (remainingCount.get() > 8_000) {}
    throw new IllegalStateException("the state is invalid");
  }

  /** A real processor finishes this loop in well under a second. */
  public static void awaitLoopWithTimeout(Path directory) throws InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    new Thread(
            () -> {
              advanceInSynchronizingCallee(directory);
              finished.countDown();
            })
        .start();
    if (!finished.await(5, TimeUnit.SECONDS)) {
      throw new IllegalStateException("the loop timed out");
    }
  }

  /** Each batch ends with an event, and a real processor finishes all in well under a second. */
  public static void awaitBatchesWithTimeout(Path directory) throws Exception {
    FutureTask<Void> scan =
        new FutureTask<>(
            () -> {
              for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
                countDownInCallee(1_000_000);
                Files.write(directory.resolve("progress"), new byte[1]);
              }
              return null;
            });
    new Thread(scan).start();
    try {
      scan.get(1, TimeUnit.SECONDS);
    } catch (TimeoutException exception) {
      throw new IllegalStateException("the batches timed out");
    }
  }

  private static void countDownInCallee(int count) {
    AtomicLong remainingCount = new AtomicLong(count);
    BooleanSupplier cursor = () -> remainingCount.decrementAndGet() > 0;
    while (cursor.getAsBoolean()) {}
  }

  /** The endless loop has spent its budget before the finite one begins. */
  public static void awaitLoopBesideEndlessLoop(Path directory) throws InterruptedException {
    new Thread(
            () -> {
              for (long count = 1; count > 0 && System.nanoTime() != -1; count++) {}
            })
        .start();
    Thread.sleep(2_000);
    awaitLoopWithTimeout(directory);
  }

  public static void passTimeoutToAnotherThread(Path directory) throws InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    startWorker(new AtomicLong(20_000), finished);
    Thread timer = new Thread(() -> LockSupport.parkNanos(4_000_000_000L));
    timer.start();
    timer.join();
    if (finished.getCount() > 0) {
      throw new IllegalStateException("the workers timed out");
    }
  }

  public static void timeOutBesideFiniteLoop(Path directory) throws InterruptedException {
    new Thread(() -> advanceInSynchronizingCallee(directory)).start();
    if (!new CountDownLatch(1).await(2, TimeUnit.SECONDS)) {
      throw new IllegalStateException("the latch timed out");
    }
  }

  /** Stands for a race that any change of timing hides. */
  public static void failOnlyIfBusyWaitIsSlow(Path directory) {
    long deadlineNanos = System.nanoTime() + 300_000_000L;
    long pollCount = 0;
    while (System.nanoTime() < deadlineNanos) {
      pollCount++;
    }
    if (pollCount < 1_000_000) {
      throw new IllegalStateException("the state is invalid after " + pollCount + " polls");
    }
  }

  public static void awaitEndlessWorkers(Path directory) throws InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    startWorker(new AtomicLong(Long.MAX_VALUE), finished);
    finished.await();
  }

  /** Fails if a transfer of 20 MiB gives a processor to a thread that only waits. */
  public static void spinWhileReceiving(Path directory) throws Exception {
    long[] pollCount = new long[1];
    new Thread(
            () -> {
              while (!ready) {
                System.nanoTime();
                pollCount[0]++;
              }
            })
        .start();
    try (ServerSocket server = new ServerSocket(7000);
        Socket client = new Socket(InetAddress.getLoopbackAddress(), 7000);
        Socket accepted = server.accept()) {
      for (int count = 0; count < 640; count++) {
        client.getOutputStream().write(new byte[32_768]);
        accepted.getInputStream().readNBytes(32_768);
      }
    }
    LockSupport.parkNanos(1_000_000_000);
    ready = true;
    if (pollCount[0] > 1_000_000) {
      throw new IllegalStateException("excessive poll count");
    }
  }

  /** Each worker starts its successor. */
  private static void startWorker(AtomicLong remainingCount, CountDownLatch finished) {
    if (remainingCount.decrementAndGet() > 0) {
      new Thread(() -> startWorker(remainingCount, finished)).start();
    } else {
      finished.countDown();
    }
  }

  private static AtomicLong pollUnderLock(ReentrantReadWriteLock lock, AtomicLong polls) {
    lock.readLock().lock();
    lock.readLock().unlock();
    if (polls.incrementAndGet() == 20_000_000) {
      throw new IllegalStateException("excessive poll count");
    }
    return polls;
  }
}
