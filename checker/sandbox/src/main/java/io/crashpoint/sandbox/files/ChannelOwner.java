package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DiskChannel;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import org.jspecify.annotations.Nullable;

/**
 * Closes a stream when its channel is closed. The JDK holds a real monitor meanwhile, and the
 * stream's {@code close} may suspend its thread. So other threads wait for this object's simulated
 * monitor before they close the channel.
 */
public final class ChannelOwner implements Closeable {
  private final Closeable stream;
  private boolean isCloseDeferred;

  ChannelOwner(Closeable stream) {
    this.stream = stream;
  }

  /** Waits until no other thread is closing {@code receiver}, if that is a stream's channel. */
  public static void awaitClose(@Nullable Object receiver) {
    Closeable owner = findOwner(receiver);
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (owner != null && scheduler != null) {
      scheduler.getMonitors().enterMonitor(owner);
      scheduler.getMonitors().exitMonitor(owner);
    }
  }

  /**
   * Closes {@code channel} for its stream. As in the JDK, that calls the stream's {@code close}
   * again, but here the real monitor is released first.
   */
  static void closeChannel(FileChannel channel) throws IOException {
    awaitClose(channel);
    if (channel.isOpen() && findOwner(channel) instanceof ChannelOwner owner) {
      owner.isCloseDeferred = true;
      channel.close();
      owner.closeStream();
    }
  }

  private static @Nullable Closeable findOwner(@Nullable Object receiver) {
    return receiver instanceof DiskChannel channel ? channel.getOwner() : null;
  }

  /** Returns a stream over {@code channel} whose {@code close} calls {@link #awaitClose}. */
  static OutputStream createOutputStream(WritableByteChannel channel) {
    OutputStream output = Channels.newOutputStream(channel);
    if (findOwner(channel) == null) {
      return output;
    }
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        output.write(value);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        output.write(bytes, offset, length);
      }

      @Override
      public void close() throws IOException {
        awaitClose(channel);
        output.close();
      }
    };
  }

  /** Returns a stream over {@code channel} whose {@code close} calls {@link #awaitClose}. */
  static InputStream createInputStream(ReadableByteChannel channel) {
    InputStream input = Channels.newInputStream(channel);
    if (findOwner(channel) == null) {
      return input;
    }
    return new FilterInputStream(input) {
      @Override
      public void close() throws IOException {
        awaitClose(channel);
        super.close();
      }
    };
  }

  /** Returns {@code reader}, which is over {@code channel}, with such a {@code close}. */
  static Reader guardReader(Reader reader, ReadableByteChannel channel) {
    if (findOwner(channel) == null) {
      return reader;
    }
    return new FilterReader(reader) {
      @Override
      public void close() throws IOException {
        awaitClose(channel);
        super.close();
      }
    };
  }

  @Override
  public void close() throws IOException {
    if (!isCloseDeferred) {
      closeStream();
    }
  }

  private void closeStream() throws IOException {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler == null) {
      stream.close();
      return;
    }
    scheduler.getMonitors().enterMonitor(this);
    try {
      stream.close();
    } finally {
      // A killed continuation never gets here, so a killed platform thread must wake no other.
      if (scheduler.getHost().isAlive()) {
        // A waiter must not run before the caller has released the real monitor too.
        scheduler.changeNonPreemptibleDepth(1);
        scheduler.getMonitors().exitMonitor(this);
        scheduler.changeNonPreemptibleDepth(-1);
      }
    }
  }
}
