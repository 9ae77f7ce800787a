package io.crashpoint.disk.internal.nio;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.CompletionHandler;
import java.nio.channels.FileLock;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Runs each read, write and lock of a channel as a task, as the JDK does on Linux. */
final class SimulatedAsynchronousChannel extends AsynchronousFileChannel {
  private final SimulatedChannel channel;
  private final Executor executor;

  SimulatedAsynchronousChannel(SimulatedChannel channel, Executor executor) {
    this.channel = channel;
    this.executor = executor;
  }

  /** A caller without threads cannot block, so asking for the result makes the call. */
  private static final class PendingCall<V> extends FutureTask<V> {
    PendingCall(Callable<V> call) {
      super(call);
    }

    @Override
    public boolean isDone() {
      run();
      return super.isDone();
    }

    @Override
    public V get() throws InterruptedException, ExecutionException {
      run();
      return super.get();
    }

    @Override
    public V get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException {
      return get();
    }

    /** A crash unwinds the task with an error, which must not become the result. */
    @Override
    protected void setException(Throwable failure) {
      super.setException(failure);
      if (failure instanceof Error error) {
        throw error;
      }
    }
  }

  private interface ChannelCall<V> {
    V makeCall() throws IOException;
  }

  private <V> Future<V> submitCall(ChannelCall<V> call) {
    PendingCall<V> pending = new PendingCall<>(detectClose(call)::makeCall);
    executor.execute(pending);
    return pending;
  }

  private <V, A> void submitCall(
      ChannelCall<V> call, A attachment, CompletionHandler<V, ? super A> handler) {
    Objects.requireNonNull(handler, "'handler' is null");
    ChannelCall<V> checkedCall = detectClose(call);
    executor.execute(
        () -> {
          V result;
          try {
            result = checkedCall.makeCall();
          } catch (IOException e) {
            handler.failed(e, attachment);
            return;
          }
          handler.completed(result, attachment);
        });
  }

  private <V> ChannelCall<V> detectClose(ChannelCall<V> call) {
    boolean wasOpen = isOpen();
    return () -> {
      if (wasOpen && !isOpen()) {
        throw new AsynchronousCloseException();
      }
      return call.makeCall();
    };
  }

  private ChannelCall<Integer> prepareRead(ByteBuffer target, long offset) {
    SimulatedChannel.checkNotNegative("position", offset);
    channel.checkMode(true, false);
    if (target.isReadOnly()) {
      throw new IllegalArgumentException("Read-only buffer");
    }
    return () -> channel.read(target, offset);
  }

  private ChannelCall<Integer> prepareWrite(ByteBuffer source, long offset) {
    SimulatedChannel.checkNotNegative("position", offset);
    channel.checkMode(false, true);
    return () -> channel.write(source, offset);
  }

  /** An overlap is thrown to the caller, so the lock is taken at once. */
  private ChannelCall<FileLock> prepareLock(long offset, long size, boolean isShared) {
    channel.checkMode(isShared, !isShared);
    try {
      FileLock lock = tryLock(offset, size, isShared);
      return () -> lock;
    } catch (IOException e) {
      return () -> {
        throw e;
      };
    }
  }

  @Override
  public Future<Integer> read(ByteBuffer target, long offset) {
    return submitCall(prepareRead(target, offset));
  }

  @Override
  public <A> void read(
      ByteBuffer target, long offset, A attachment, CompletionHandler<Integer, ? super A> handler) {
    submitCall(prepareRead(target, offset), attachment, handler);
  }

  @Override
  public Future<Integer> write(ByteBuffer source, long offset) {
    return submitCall(prepareWrite(source, offset));
  }

  @Override
  public <A> void write(
      ByteBuffer source, long offset, A attachment, CompletionHandler<Integer, ? super A> handler) {
    submitCall(prepareWrite(source, offset), attachment, handler);
  }

  @Override
  public Future<FileLock> lock(long offset, long size, boolean isShared) {
    return submitCall(prepareLock(offset, size, isShared));
  }

  @Override
  public <A> void lock(
      long offset,
      long size,
      boolean isShared,
      A attachment,
      CompletionHandler<FileLock, ? super A> handler) {
    submitCall(prepareLock(offset, size, isShared), attachment, handler);
  }

  @Override
  public FileLock tryLock(long offset, long size, boolean isShared) throws IOException {
    FileLock lock = channel.tryLock(offset, size, isShared);
    return new FileLock(this, offset, size, isShared) {
      @Override
      public boolean isValid() {
        return lock.isValid();
      }

      @Override
      public void release() throws IOException {
        lock.release();
      }
    };
  }

  @Override
  public long size() throws IOException {
    return channel.size();
  }

  @Override
  public AsynchronousFileChannel truncate(long size) throws IOException {
    channel.truncate(size);
    return this;
  }

  @Override
  public void force(boolean includesMetadata) throws IOException {
    channel.force(includesMetadata);
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
