package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DiskFileSystem;
import io.crashpoint.disk.MappedBuffers;
import io.crashpoint.sandbox.memory.DirectMemory;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import org.jspecify.annotations.Nullable;

/** Tells the running node's disk of the stores, syncs and unmapping of its mapped buffers. */
public final class MappedFiles {
  private static final String UNMAP_METHOD = "invokeCleaner";

  private MappedFiles() {}

  static MappedBuffers getMappedBuffers() {
    return ((DiskFileSystem) PathCalls.getDefault()).getMappedBuffers();
  }

  /** Outside a task there is no disk, and so no mapping. */
  private static boolean mayBeMapped(Buffer buffer) {
    return buffer.isDirect() && Sandbox.getCurrent().getEnvironment() != null;
  }

  /** Runs before an access to {@code length} bytes at {@code index}. */
  public static void checkAccess(ByteBuffer buffer, int index, int length) {
    if (mayBeMapped(buffer)) {
      getMappedBuffers().checkAccess(buffer, index, length);
    }
  }

  /** Runs before an access to {@code length} bytes at the position of {@code buffer}. */
  public static void checkAccess(ByteBuffer buffer, int length) {
    checkAccess(buffer, buffer.position(), length);
  }

  /** Runs before a call that reads the remaining bytes of {@code buffer}. */
  public static void checkAccess(ByteBuffer buffer) {
    checkAccess(buffer, buffer.remaining());
  }

  /**
   * Runs before an access to {@code length} elements of a typed view, each of {@code elementBytes}.
   */
  public static void checkElements(Buffer view, int index, int length, int elementBytes) {
    // A range outside the view gets the exception of the access itself.
    if (mayBeMapped(view)
        && getMappedBuffers().hasTruncatedMapping()
        && index >= 0
        && length > 0
        && length <= view.limit() - index) {
      ByteBuffer parent = DirectMemory.findParent(view);
      if (parent != null) {
        int offset = (int) (DirectMemory.getAddress(view) - DirectMemory.getAddress(parent));
        checkAccess(
            parent.duplicate().clear().slice(offset + index * elementBytes, length * elementBytes));
      }
    }
  }

  /** Like {@link #checkElements(Buffer, int, int, int)}, at the position of {@code view}. */
  public static void checkElements(Buffer view, int length, int elementBytes) {
    checkElements(view, view.position(), length, elementBytes);
  }

  public static void beginStore(Buffer buffer) {
    if (mayBeMapped(buffer)) {
      getMappedBuffers().beginStore(buffer);
    }
  }

  public static void endStore(Buffer buffer) {
    endStore(buffer, 0, 0);
  }

  /** Ends a store that has advanced the position of {@code buffer} from {@code startPosition}. */
  public static void endStore(Buffer buffer, int startPosition) {
    endStore(buffer, startPosition, buffer.position() - startPosition);
  }

  public static void endStore(Buffer buffer, int index, int length) {
    if (mayBeMapped(buffer)) {
      getMappedBuffers().endStore(buffer, index, length);
    }
  }

  public static MappedByteBuffer force(MappedByteBuffer buffer) {
    return force(buffer, 0, buffer.capacity());
  }

  public static MappedByteBuffer force(MappedByteBuffer buffer, int index, int length) {
    try {
      getMappedBuffers().forceRange(buffer, index, length);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          new IOException(
              exception.getMessage() + " (msync with parameter MS_SYNC failed)", exception));
    }
    return buffer;
  }

  /**
   * Unmaps or frees {@code buffer}. Returns what {@code Unsafe.invokeCleaner} should free instead.
   */
  public static ByteBuffer unmapBuffer(ByteBuffer buffer) {
    boolean isFreed =
        buffer.isDirect()
            && (buffer.capacity() == 0
                || getMappedBuffers().unmapBuffer(buffer)
                || DirectBuffers.freeBuffer(buffer));
    return isFreed ? ByteBuffer.allocateDirect(0) : buffer;
  }

  /** Returns the arguments with which to invoke {@code method} by reflection. */
  public static Object @Nullable [] filterArguments(Object @Nullable [] arguments, Method method) {
    return method.getName().equals(UNMAP_METHOD)
            && arguments != null
            && arguments.length == 1
            && arguments[0] instanceof ByteBuffer buffer
        ? new Object[] {unmapBuffer(buffer)}
        : arguments;
  }

  /** Returns the handle to use for {@code handle}, which a lookup has returned. */
  public static MethodHandle filterHandle(MethodHandle handle) throws ReflectiveOperationException {
    MethodType type = handle.type();
    // The other methods of Unsafe take no ByteBuffer.
    if (type.parameterCount() != 2
        || type.parameterType(1) != ByteBuffer.class
        || !type.parameterType(0).getName().equals("sun.misc.Unsafe")) {
      return handle;
    }
    return MethodHandles.filterArguments(
        handle,
        1,
        MethodHandles.lookup()
            .findStatic(
                MappedFiles.class,
                "unmapBuffer",
                MethodType.methodType(ByteBuffer.class, ByteBuffer.class)));
  }
}
