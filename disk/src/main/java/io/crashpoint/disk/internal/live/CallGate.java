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

  /** Returns the fault that the caller must apply to {@code call}, if any. */
  @Nullable IoFault interceptCall(StorageCall call) throws IOException {
    checkNotFenced();
    IoFault fault = interceptor.beforeCall(call);
    checkNotFenced();
    return fault != null && fault.isApplicableTo(call.kind()) ? fault : null;
  }

  /** Intercepts a call that has no effect when it fails, and throws if it does. */
  StorageCall admitCall(StorageCall call) throws IOException {
    IoFault fault = interceptCall(call);
    if (fault != null) {
      throw createException(call, fault);
    }
    return call;
  }

  StorageCall admitCall(CallKind kind, String path) throws IOException {
    return admitCall(new StorageCall(kind, path, null, 0, 0));
  }

  static IOException createException(StorageCall call, IoFault fault) {
    String reason =
        switch (fault) {
          case ENOSPC, DISK_FULL -> "No space left on device";
          case EMFILE -> "Too many open files";
          case EIO, SHORT_WRITE -> "Input/output error";
        };
    return new FileSystemException(call.path(), call.targetPath(), reason);
  }
}
