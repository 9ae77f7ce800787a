package io.crashpoint.simulator.fake;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Programs that run only on the adapter's executors. */
public final class ExecutorLibrary {
  private ExecutorLibrary() {}

  public static void interruptFirstTask(Executor first, Executor second, Consumer<Object> log) {
    first.execute(
        () -> {
          Thread.currentThread().interrupt();
          log.accept(syncRoot());
        });
    first.execute(() -> log.accept(syncRoot()));
  }

  public static void measureSync(Executor first, Executor second, Consumer<Object> log) {
    long startNanos = System.nanoTime();
    log.accept(syncRoot());
    log.accept(System.nanoTime() > startNanos);
  }

  public static void shareSpinLock(Executor first, Executor second, Consumer<Object> log) {
    AtomicBoolean locked = new AtomicBoolean();
    Runnable task =
        () -> {
          while (!locked.compareAndSet(false, true)) {
            Thread.yield();
          }
          locked.set(false);
          log.accept("released");
        };
    for (int index = 0; index < 1_000; index++) {
      second.execute(
          () -> {
            first.execute(task);
            task.run();
          });
    }
  }

  public static void createTemporaryFile(Executor first, Executor second, Consumer<Object> log)
      throws IOException {
    File file = new File("/temporary");
    log.accept(file.createNewFile());
    file.deleteOnExit();
  }

  private static String syncRoot() {
    try (FileChannel channel = FileChannel.open(Path.of("/"))) {
      channel.force(true);
      return "synced";
    } catch (IOException exception) {
      return exception.getClass().getSimpleName();
    }
  }
}
