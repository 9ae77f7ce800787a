package io.crashpoint.simulator.fake;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** Programs that use threads. Each runs when a node starts, and writes its results to a log. */
public final class ThreadedLibrary {
  private static final ThreadLocal<String> LOCAL = new InheritableThreadLocal<>();
  private static final CRC32C CHECKSUM = new CRC32C();
  private static long startCount;
  private static volatile boolean flag;

  private ThreadedLibrary() {}

  /** A body that may throw. */
  interface Body {
    void run() throws Exception;
  }

  static final class Plugin {
    static {
      countStarts(Path.of(""), count -> {});
    }

    private Plugin() {}
  }

  static final class Tick extends TimerTask {
    final CountDownLatch latch = new CountDownLatch(3);

    @Override
    public void run() {
      latch.countDown();
    }
  }

  private static Thread startThread(String name, Body body) {
    Thread thread =
        new Thread(
            () -> {
              try {
                body.run();
              } catch (Exception exception) {
                throw new IllegalStateException(exception);
              }
            },
            name);
    thread.start();
    return thread;
  }

  static final class Preconditions {
    private Preconditions() {}

    static void failCheck(String message) {
      throw new IllegalStateException(message);
    }
  }

  static final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    static StoreException createException() {
      return new StoreException();
    }
  }

  public static void throwFromFactory(Path directory, Consumer<Object> log) {
    startThread(
        "applier",
        () -> {
          throw StoreException.createException();
        });
  }

  public static void retryForever(Path directory, Consumer<Object> log) {
    startThread("retry", () -> retryAppend(Integer.MAX_VALUE));
  }

  public static void catchOwnException(Path directory, Consumer<Object> log) {
    try {
      throw new IllegalArgumentException("unknown type");
    } catch (IllegalArgumentException exception) {
      log.accept(exception.getMessage());
    }
  }

  public static void useProperty(Path directory, Consumer<Object> log) {
    System.setProperty("fake.size", "own");
    log.accept("set");
    log.accept(System.clearProperty("fake.size"));
    log.accept(System.getProperty("fake.size", "cleared"));
  }

  public static void joinForever(Path directory, Consumer<Object> log) {
    startThread(
        "joiner",
        () -> {
          Thread.sleep(1000);
          new CompletableFuture<Void>().join();
        });
  }

  public static void retryTwice(Path directory, Consumer<Object> log) {
    startThread("retry", () -> retryAppend(2));
  }

  /** The thread goes on after its exception. */
  public static void retryOnceAndIdle(Path directory, Consumer<Object> log) {
    startThread(
        "retry",
        () -> {
          Thread.sleep(1000);
          retryAppend(1);
          Thread.sleep(Long.MAX_VALUE);
        });
  }

  /** Without {@code --add-opens}, the JVM denies this access. */
  public static void catchDeniedAccess(Path directory, Consumer<Object> log) {
    try {
      Class.forName("sun.nio.ch.DirectBuffer")
          .getMethod("attachment")
          .invoke(java.nio.ByteBuffer.allocateDirect(1));
    } catch (ReflectiveOperationException exception) {
      log.accept("denied");
    }
  }

  private static void retryAppend(int attemptCount) throws InterruptedException {
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      try {
        Preconditions.failCheck("gap in the log");
      } catch (IllegalStateException exception) {
        Thread.sleep(1000);
      }
    }
  }

  public static void upgradeReadLock(Path directory, Consumer<Object> log) {
    ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    startThread(
        "writer",
        () -> {
          lock.readLock().lock();
          lock.writeLock().lock();
        });
  }

  public static void endThread(Path directory, Consumer<Object> log) {
    startThread("applier", () -> Preconditions.failCheck("missing entry"));
  }

  /** {@code log} stands for a callback of the adapter. */
  public static void catchCallbackError(Path directory, Consumer<Object> log) {
    startThread("applier", new FutureTask<>(() -> log.accept("apply"), true)::run);
  }

  public static void timeFirstExecution(Path directory, Consumer<Object> log) {
    long startNanos = System.nanoTime();
    new AtomicLong().incrementAndGet();
    log.accept(System.nanoTime() - startNanos > TimeUnit.MILLISECONDS.toNanos(400));
  }

  public static void useTimers(Path directory, Consumer<Object> log) throws Exception {
    long start = System.nanoTime();
    Runnable logTime = () -> log.accept((System.nanoTime() - start) / 1_000_000);
    Thread.sleep(100);
    logTime.run();
    Executors.newScheduledThreadPool(2).schedule(logTime, 200, TimeUnit.MILLISECONDS).get();
    new CompletableFuture<>().completeOnTimeout(1, 300, TimeUnit.MILLISECONDS).join();
    logTime.run();
    Tick tick = new Tick();
    new Timer().scheduleAtFixedRate(tick, 100, 100);
    tick.latch.await();
    log.accept(Math.round((System.nanoTime() - start) / 1e8));
  }

  public static void useCollections(Path directory, Consumer<Object> log) throws Exception {
    BlockingQueue<Integer> queue = new PriorityBlockingQueue<>(1);
    Map<Integer, Integer> counts = new ConcurrentHashMap<>();
    Map<Integer, Integer> sorted = new ConcurrentSkipListMap<>();
    List<Integer> list = Collections.synchronizedList(new ArrayList<>());
    ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    StampedLock stampedLock = new StampedLock();
    List<CompletableFuture<?>> futures = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      int value = index;
      futures.add(
          CompletableFuture.runAsync(
              () -> {
                lock.readLock().lock();
                long stamp = stampedLock.writeLock();
                LockSupport.parkNanos(1000);
                stampedLock.unlock(stamp);
                counts.merge(value % 50, 1, Integer::sum);
                sorted.put(value, value);
                list.add(value);
                queue.add(value);
                lock.readLock().unlock();
              }));
    }
    CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0])).get();
    log.accept(List.of(queue.take(), counts.size(), sorted.size(), list.size()));
    Executor pool = Executors.newCachedThreadPool();
    log.accept(
        futures
            .get(0)
            .thenCompose(unused -> CompletableFuture.supplyAsync(() -> "pool", pool))
            .get());
  }

  public static void useMonitors(Path directory, Consumer<Object> log) throws Exception {
    Object monitor = new Object();
    LOCAL.set("inherited");
    Thread waiter =
        startThread(
            "waiter",
            () -> {
              synchronized (monitor) {
                monitor.wait();
                log.accept(LOCAL.get());
                LOCAL.set("own");
                try {
                  monitor.wait();
                } catch (InterruptedException exception) {
                  log.accept("interrupted, holds " + Thread.holdsLock(monitor));
                }
              }
            });
    TimeUnit.MILLISECONDS.sleep(1);
    log.accept(waiter.getState());
    Runnable notifier = monitor::notifyAll;
    synchronized (monitor) {
      notifier.run();
      Thread.sleep(1);
      log.accept(waiter.getState());
    }
    waiter.join(5);
    waiter.interrupt();
    waiter.join();
    log.accept(LOCAL.get());
  }

  public static void spin(Path directory, Consumer<Object> log) throws Exception {
    long start = System.nanoTime();
    startThread(
        "setter",
        () -> {
          Thread.sleep(2000);
          flag = true;
        });
    while (!flag) {
      // A busy loop.
    }
    log.accept((System.nanoTime() - start) / 1_000_000_000);
  }

  public static void retryWithoutPause(Path directory, Consumer<Object> log) {
    startThread(
        "writer",
        () -> {
          Thread.sleep(1000);
          boolean written = false;
          while (!written) {
            try {
              Files.write(directory.resolve("file"), new byte[1]);
              written = true;
            } catch (IOException exception) {
              // The next attempt follows at once.
            }
          }
          log.accept("written");
        });
  }

  public static void pollForFile(Path directory, Consumer<Object> log) {
    startThread(
        "reader",
        () -> {
          while (!Files.exists(directory.resolve("file"))) { // The next attempt follows at once.
          }
          log.accept("found");
        });
    startThread(
        "writer",
        () -> {
          Thread.sleep(100);
          Files.createFile(directory.resolve("file"));
        });
  }

  public static void streamInParallel(Path directory, Consumer<Object> log) {
    List.of(1, 2, 3).parallelStream().forEach(log);
  }

  public static synchronized void countStarts(Path directory, Consumer<Object> log) {
    log.accept(++startCount);
  }

  public static void loadPlugin(Path directory, Consumer<Object> log) throws Exception {
    Class.forName(ThreadedLibrary.class.getName() + "$Plugin");
    log.accept(startCount);
  }

  public static void compute(Path directory, Consumer<Object> log) {
    long start = System.nanoTime();
    long hash = 1;
    for (int index = 0; index < 20_000_000; index++) {
      hash = hash * 31 + index;
    }
    log.accept(hash != 0 && System.nanoTime() - start < 20_000_000);
  }

  public static void interruptCycle(Path directory, Consumer<Object> log) throws Exception {
    Object monitor = new Object();
    ReentrantLock lock = new ReentrantLock();
    Thread first =
        startThread(
            "first",
            () -> {
              synchronized (monitor) {
                Thread.sleep(1);
                lock.lockInterruptibly();
              }
            });
    Thread second = startThread("second", () -> lockMonitorLast(monitor, lock));
    Thread.sleep(1000);
    first.interrupt();
    second.join();
    log.accept("resolved");
  }

  public static void tickForever(Path directory, Consumer<Object> log) {
    startThread(
        "ticker",
        () -> {
          try {
            while (true) {
              Thread.sleep(1000);
              log.accept("tick");
            }
          } catch (Throwable exception) {
            log.accept("catch");
          } finally {
            log.accept("finally");
          }
        });
  }

  public static void syncFile(Path directory, Consumer<Object> log) throws Exception {
    Thread.sleep(500);
    startThread("other", () -> log.accept("other thread"));
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve("file"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      long start = System.nanoTime();
      channel.force(true);
      log.accept((System.nanoTime() - start) / 1_000_000_000);
    }
  }

  public static void shareChecksum(Path directory, Consumer<Object> log) {
    for (String name : List.of("first", "second")) {
      startThread(
          name,
          () -> {
            for (int round = 0; round < 50; round++) {
              CHECKSUM.reset();
              CHECKSUM.update(1);
              log.accept(CHECKSUM.getValue());
              Thread.sleep(1);
            }
          });
    }
  }

  /** Stands for a logging framework in {@code unmodifiedClasses}. */
  public static final class ExemptedLogger {
    private ExemptedLogger() {}

    static void printMessage(Object message) {
      synchronized (ExemptedLogger.class) {
        System.err.println(message);
      }
    }
  }

  public static void logUnderRealMonitor(Path directory, Consumer<Object> log) {
    AtomicInteger callCount = new AtomicInteger();
    Exception message =
        new Exception() {
          @Override
          public String getMessage() {
            return "call " + callCount.incrementAndGet();
          }
        };
    for (String name : List.of("first", "second")) {
      startThread(
          name,
          () -> {
            for (int round = 0; round < 200; round++) {
              ExemptedLogger.printMessage(message);
            }
            new Exception(name).printStackTrace();
          });
    }
  }

  public static void abandonLock(Path directory, Consumer<Object> log) {
    ReentrantLock lock = new ReentrantLock();
    Executors.newSingleThreadExecutor()
        .execute(
            () -> {
              lock.lock();
              LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(5));
              log.accept("task ends");
            });
    startThread("waiter", () -> lock.lock());
  }

  public static void iterateUnderLock(Path directory, Consumer<Object> log) {
    List<Integer> list = Collections.synchronizedList(new ArrayList<>());
    for (String name : List.of("first", "second")) {
      startThread(
          name,
          () -> {
            for (int round = 0; round < 50; round++) {
              list.add(1);
              synchronized (list) {
                int sum = 0;
                for (int element : list) {
                  sum += element;
                }
                log.accept(sum == list.size());
              }
            }
          });
    }
  }

  public static void orderIdentityKeys(Path directory, Consumer<Object> log) {
    Map<Object, Integer> map = new ConcurrentHashMap<>();
    for (int index = 0; index < 30; index++) {
      int value = index;
      Supplier<Integer> lambda = () -> value;
      map.put(List.of(lambda, new AtomicLong(), new int[0]).get(index % 3), index);
    }
    log.accept(map.values().toString());
  }

  public static void lockInCycle(Path directory, Consumer<Object> log) {
    Object monitor = new Object();
    ReentrantLock lock = new ReentrantLock();
    startThread("first", () -> lockMonitorFirst(monitor, lock));
    startThread("second", () -> lockMonitorLast(monitor, lock));
  }

  private static void lockMonitorFirst(Object monitor, ReentrantLock lock) throws Exception {
    synchronized (monitor) {
      Thread.sleep(1);
      lock.lock();
    }
  }

  private static void lockMonitorLast(Object monitor, ReentrantLock lock) {
    lock.lock();
    synchronized (monitor) {
      lock.unlock();
    }
  }
}
