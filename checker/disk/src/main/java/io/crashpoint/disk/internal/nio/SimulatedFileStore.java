package io.crashpoint.disk.internal.nio;

import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.live.DirectoryCalls;
import io.crashpoint.disk.internal.live.Volume;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileStoreAttributeView;
import java.nio.file.attribute.PosixFileAttributeView;
import org.jspecify.annotations.Nullable;

/** The one store of a volume. */
final class SimulatedFileStore extends FileStore {
  private final DirectoryCalls calls;

  SimulatedFileStore(DirectoryCalls calls) {
    this.calls = calls;
  }

  @Override
  public String name() {
    return "crashpoint";
  }

  @Override
  public String type() {
    return "ext4";
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public long getTotalSpace() {
    return Volume.TOTAL_BYTES;
  }

  @Override
  public long getUsableSpace() throws IOException {
    return calls.statFreeBytes();
  }

  @Override
  public long getUnallocatedSpace() throws IOException {
    return calls.statFreeBytes();
  }

  @Override
  public long getBlockSize() {
    return Range.BLOCK_SIZE;
  }

  @Override
  public boolean supportsFileAttributeView(Class<? extends FileAttributeView> type) {
    return type.isAssignableFrom(PosixFileAttributeView.class);
  }

  @Override
  public boolean supportsFileAttributeView(String name) {
    return SimulatedFileSystem.ATTRIBUTE_VIEWS.contains(name);
  }

  @Override
  public <V extends FileStoreAttributeView> @Nullable V getFileStoreAttributeView(Class<V> type) {
    return null;
  }

  @Override
  public Object getAttribute(String attribute) throws IOException {
    return switch (attribute) {
      case "totalSpace" -> getTotalSpace();
      case "usableSpace", "unallocatedSpace" -> getUsableSpace();
      default -> throw new UnsupportedOperationException("'" + attribute + "' not recognized");
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SimulatedFileStore store && store.calls == calls;
  }

  @Override
  public int hashCode() {
    return 0;
  }

  @Override
  public String toString() {
    return "/ (" + name() + ")";
  }
}
