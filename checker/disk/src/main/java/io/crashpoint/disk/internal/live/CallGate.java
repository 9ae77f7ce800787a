package io.crashpoint.disk.internal.live;

import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.StorageCall;
import java.io.IOException;
import java.nio.file.FileSystemException;
import org.jspecify.annotations.Nullable;

/** Passes each storage call to the interceptor, unless the disk is fenced. */
public final class CallGate {
  private final CallInterceptor interceptor;
  private boolean isFenced;
  private @Nullable IOException lastPathFailure;
  private boolean hasErrorWithoutException;

  CallGate(CallInterceptor interceptor) {
    this.interceptor = interceptor;
  }

  public void fenceCalls() {
    isFenced = true;
  }

  boolean isFenced() {
    return isFenced;
  }

  public void checkNotFenced() throws IOException {
    if (isFenced) {
      throw new IOException("The disk is fenced because its node has crashed");
    }
  }

  /** Records that {@code exception}, which need not be an injected one, reaches no library code. */
  public void recordDiscardedException(IOException exception) {
    hasErrorWithoutException |= exception.equals(lastPathFailure);
  }

  void recordLimitedFreeSpace() {
    hasErrorWithoutException = true;
  }

  public boolean hasErrorWithoutException() {
    return hasErrorWithoutException;
  }

  /** Returns the fault that the caller must apply to {@code call}, if any. */
  @Nullable IoFault interceptCall(StorageCall call) throws IOException {
    checkNotFenced();
    IoFault fault = interceptor.beforeCall(call);
    checkNotFenced();
    return fault != null && fault.isApplicableTo(call) ? fault : null;
  }

  /** Intercepts a call on a descriptor that has no effect when it fails, and throws if it does. */
  StorageCall admitCall(StorageCall call) throws IOException {
    IoFault fault = interceptCall(call);
    if (fault != null) {
      throw createException(fault);
    }
    return call;
  }

  StorageCall admitCall(CallKind kind, String path) throws IOException {
    return admitCall(new StorageCall(kind, path, null, 0, 0));
  }

  /** As {@link #admitCall}, for a call on paths, which the exception names as the caller did. */
  StorageCall admitPathCall(StorageCall call, Location location, @Nullable Location other)
      throws IOException {
    IoFault fault = interceptCall(call);
    if (fault != null) {
      lastPathFailure =
          new FileSystemException(
              location.text(), other == null ? null : other.text(), getReason(fault));
      throw lastPathFailure;
    }
    return call;
  }

  StorageCall admitPathCall(CallKind kind, Location location) throws IOException {
    return admitPathCall(new StorageCall(kind, location.getPath(), null, 0, 0), location, null);
  }

  /** Returns the exception of a call on a descriptor: the JDK gives it no subclass and no path. */
  static IOException createException(IoFault fault) {
    return new IOException(getReason(fault));
  }

  private static String getReason(IoFault fault) {
    return switch (fault) {
      case ENOSPC, DISK_FULL -> "No space left on device";
      case EMFILE -> "Too many open files";
      case EIO, SHORT_WRITE -> "Input/output error";
    };
  }
}
