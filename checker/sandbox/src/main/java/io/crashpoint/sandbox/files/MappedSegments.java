package io.crashpoint.sandbox.files;

import io.crashpoint.disk.MappedBuffers;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Simulates a mapped {@code MemorySegment} as a view of a mapped buffer. Segments and arenas are
 * typed as objects, because Java 17 lacks their classes.
 */
public final class MappedSegments {
  private static final Class<?> SEGMENT =
      ReflectiveCalls.loadClass("java.lang.foreign.MemorySegment");
  private static final Class<?> ARENA = ReflectiveCalls.loadClass("java.lang.foreign.Arena");

  /** The classes of the scopes that nobody can close. */
  private static final List<Class<?>> UNCLOSEABLE_SCOPES =
      Stream.of("global", "ofAuto")
          .<Class<?>>map(
              name -> getScopeClass(ReflectiveCalls.invokeMethod(ARENA, name, List.of(), null)))
          .toList();

  /** The largest segment that has a buffer view. */
  private static final long MAX_SEGMENT_BYTES = Integer.MAX_VALUE - 8;

  private MappedSegments() {}

  private static Class<?> getScopeClass(Object arena) {
    return ReflectiveCalls.invokeMethod(ARENA, "scope", List.of(), arena).getClass();
  }

  private static Object getProperty(Object segment, String name) {
    return ReflectiveCalls.invokeMethod(SEGMENT, name, List.of(), segment);
  }

  public static Object mapSegment(
      FileChannel channel, FileChannel.MapMode mode, long offset, long size, Object arena)
      throws IOException {
    if (size > MAX_SEGMENT_BYTES) {
      throw Escapes.blockEscape(
          "call of FileChannel.map with size "
              + size
              + "; a simulated mapping holds at most "
              + MAX_SEGMENT_BYTES
              + " bytes");
    }
    ByteBuffer buffer = channel.map(mode, offset, size);
    Object segment =
        ReflectiveCalls.invokeMethod(SEGMENT, "ofBuffer", List.of(Buffer.class), null, buffer);
    if (UNCLOSEABLE_SCOPES.contains(getScopeClass(arena))) {
      return segment;
    }
    // Until the arena closes, this action also keeps the buffer's memory allocated.
    MappedBuffers buffers = MappedFiles.getMappedBuffers();
    Consumer<Object> unmap = unused -> buffers.unmapBuffer(buffer);
    return ReflectiveCalls.invokeMethod(
        SEGMENT, "reinterpret", List.of(ARENA, Consumer.class), segment, arena, unmap);
  }

  /** Returns a view of {@code segment} if it is part of a mapping, otherwise null. */
  private static @Nullable ByteBuffer findMappedBuffer(Object segment) {
    if (Sandbox.getCurrent().getEnvironment() == null
        || !MappedFiles.getMappedBuffers().canHoldStores()
        || !(boolean) getProperty(segment, "isNative")
        || (long) getProperty(segment, "byteSize") > MAX_SEGMENT_BYTES) {
      return null;
    }
    ByteBuffer buffer = (ByteBuffer) getProperty(segment, "asByteBuffer");
    return MappedFiles.getMappedBuffers().isMapped(buffer) ? buffer : null;
  }

  public static void beginStore(Object segment) {
    ByteBuffer buffer = findMappedBuffer(segment);
    if (buffer != null) {
      MappedFiles.beginStore(buffer);
    }
  }

  public static void endStore(Object segment) {
    ByteBuffer buffer = findMappedBuffer(segment);
    if (buffer != null) {
      MappedFiles.endStore(buffer);
    }
  }

  public static boolean isMapped(Object segment) {
    return findMappedBuffer(segment) != null;
  }

  public static void force(Object segment) {
    checkAccess(segment);
    MappedFiles.force((MappedByteBuffer) getProperty(segment, "asByteBuffer"));
  }

  public static boolean isLoaded(Object segment) {
    checkAccess(segment);
    return true;
  }

  /**
   * Throws as {@code load} and {@code unload} do. Every native segment passes for a mapping,
   * because the disk does not track private and empty ones.
   */
  public static void checkAccess(Object segment) {
    if (!(boolean) getProperty(segment, "isNative")) {
      throw new UnsupportedOperationException("Not a mapped segment");
    }
    ByteBuffer buffer = (ByteBuffer) getProperty(segment, "asByteBuffer");
    if (buffer.hasRemaining()) {
      buffer.get(); // Throws if the arena is closed.
    }
  }
}
