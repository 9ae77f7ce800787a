package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DiskChannel;
import io.crashpoint.sandbox.runtime.Escapes;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.NonReadableChannelException;
import java.nio.channels.NonWritableChannelException;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link FileDescriptor}. Standard input is empty, and no standard stream can be closed.
 */
@SuppressWarnings("ConstantField") // The names must equal the JDK's.
public final class SimulatedFileDescriptor {
  public static final SimulatedFileDescriptor in =
      new SimulatedFileDescriptor(null, OutputStream.nullOutputStream());
  public static final SimulatedFileDescriptor out = new SimulatedFileDescriptor(null, System.out);
  public static final SimulatedFileDescriptor err = new SimulatedFileDescriptor(null, System.err);

  private final @Nullable FileChannel channel;
  private final @Nullable OutputStream standardStream;
  private @Nullable FileChannel interruptibleChannel;
  private boolean isCloseStarted;

  /** Creates an invalid descriptor. */
  public SimulatedFileDescriptor() {
    this(null, null);
  }

  SimulatedFileDescriptor(FileChannel channel) {
    this(((DiskChannel) channel).disableInterrupts(), null);
  }

  private SimulatedFileDescriptor(
      @Nullable FileChannel channel, @Nullable OutputStream standardStream) {
    this.channel = channel;
    this.standardStream = standardStream;
  }

  public boolean valid() {
    return standardStream != null || (channel != null && channel.isOpen());
  }

  public void sync() throws SyncFailedException {
    try {
      requireChannel().force(true);
    } catch (IOException exception) {
      SyncFailedException failure = new SyncFailedException("sync failed");
      failure.initCause(exception);
      throw failure;
    }
  }

  FileChannel getChannel(Closeable owner) {
    if (channel == null) {
      throw Escapes.blockEscape("a channel of a descriptor that is not a file; use its stream");
    }
    interruptibleChannel = ((DiskChannel) channel).getInterruptibleChannel(new ChannelOwner(owner));
    return interruptibleChannel;
  }

  FileChannel requireChannel() throws IOException {
    if (channel == null || !channel.isOpen()) {
      throw new IOException("Stream Closed");
    }
    return channel;
  }

  int readBytes(byte[] bytes, int offset, int length) throws IOException {
    ByteBuffer target = ByteBuffer.wrap(bytes, offset, length);
    if (length == 0) {
      return 0;
    }
    try {
      return this == in ? -1 : requireChannel().read(target);
    } catch (NonReadableChannelException exception) {
      throw new IOException("Bad file descriptor", exception);
    }
  }

  void writeBytes(byte[] bytes, int offset, int length) throws IOException {
    if (standardStream != null) {
      standardStream.write(bytes, offset, length);
      return;
    }
    try {
      for (ByteBuffer source = ByteBuffer.wrap(bytes, offset, length); source.hasRemaining(); ) {
        requireChannel().write(source);
      }
    } catch (NonWritableChannelException exception) {
      throw new IOException("Bad file descriptor", exception);
    }
  }

  int countAvailableBytes() throws IOException {
    return this == in
        ? 0
        : (int)
            Math.min(
                Integer.MAX_VALUE,
                Math.max(0, requireChannel().size() - requireChannel().position()));
  }

  /** Moves the position by {@code distance}, even past the end of the file. */
  void movePosition(long distance) throws IOException {
    long position = requireChannel().position() + distance;
    if (position < 0) {
      throw new IOException("Invalid argument");
    }
    requireChannel().position(position);
  }

  void closeFile() throws IOException {
    if (channel == null || isCloseStarted) {
      return;
    }
    isCloseStarted = true;
    try (channel) {
      // As in the JDK, the channel calls its stream's close while the descriptor is still valid.
      if (interruptibleChannel != null) {
        ChannelOwner.closeChannel(interruptibleChannel);
      }
    }
  }
}
