package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DiskChannel;
import io.crashpoint.disk.DiskFileSystem;
import io.crashpoint.sandbox.runtime.Escapes;
import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.CompletionHandler;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Connects asynchronous channels to a threaded target's own copy of {@code java.util.concurrent}.
 */
public final class AsynchronousFiles {
  private AsynchronousFiles() {}

  public static AsynchronousFileChannel openChannel(
      Path path,
      Set<? extends OpenOption> options,
      @Nullable Executor executor,
      FileAttribute<?>[] attributes)
      throws IOException {
    if (!(path.getFileSystem() instanceof DiskFileSystem)) {
      throw Escapes.blockEscape(
          "call of AsynchronousFileChannel.open with a Path on the real disk");
    }
    return executor == null
        ? AsynchronousFileChannel.open(path, options, null, attributes)
        : ((DiskChannel) FileChannel.open(path, options, attributes))
            .toAsynchronousChannel(executor);
  }

  /** Returns a handler whose attachment is the target's copy of a {@code CompletableFuture}. */
  public static CompletionHandler<Object, Object> createFutureHandler() {
    return new CompletionHandler<>() {
      @Override
      public void completed(Object result, Object future) {
        ReflectiveCalls.invokeMethod(
            future.getClass(), "complete", List.of(Object.class), future, result);
      }

      @Override
      public void failed(Throwable failure, Object future) {
        ReflectiveCalls.invokeMethod(
            future.getClass(), "completeExceptionally", List.of(Throwable.class), future, failure);
      }
    };
  }
}
