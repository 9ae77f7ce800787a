package io.crashpoint.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Implemented by every file channel of a simulated disk. */
public interface DiskChannel {
  /** Returns whether the channel is open on a directory. It is not a storage call. */
  boolean isDirectory();

  /** Extends the file to {@code size} by a hole, as {@code ftruncate} does. */
  void extendTo(long size) throws IOException;

  /** Makes this channel ignore interrupts, as the JDK's file streams do. */
  FileChannel disableInterrupts();

  /**
   * Returns an interruptible channel of the same descriptor. Closing this channel closes that one,
   * and closing that one closes {@code owner}.
   */
  FileChannel getInterruptibleChannel(Closeable owner);

  /** Returns the {@code owner} of a channel from {@link #getInterruptibleChannel}, or null. */
  @Nullable Closeable getOwner();

  /** Returns a channel that makes the calls of this one on {@code executor}. */
  AsynchronousFileChannel toAsynchronousChannel(Executor executor);
}
