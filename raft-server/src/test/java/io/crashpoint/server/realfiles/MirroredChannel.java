package io.crashpoint.server.realfiles;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** A file of {@link MirroredProvider}. Mutations go to both files, and reads to the real one. */
final class MirroredChannel extends FileChannel {
  private final FileChannel simulated;
  private final FileChannel real;

  MirroredChannel(FileChannel simulated, FileChannel real) {
    this.simulated = simulated;
    this.real = real;
  }

  @Override
  public int write(ByteBuffer source, long offset) throws IOException {
    int byteCount = simulated.write(source.duplicate(), offset);
    assertThat(real.write(source, offset)).isEqualTo(byteCount);
    return byteCount;
  }

  @Override
  public FileChannel truncate(long size) throws IOException {
    simulated.truncate(size);
    real.truncate(size);
    return this;
  }

  @Override
  public void force(boolean metadata) throws IOException {
    simulated.force(metadata);
    real.force(metadata);
  }

  @Override
  protected void implCloseChannel() throws IOException {
    simulated.close();
    real.close();
  }

  @Override
  public int read(ByteBuffer destination) throws IOException {
    return real.read(destination);
  }

  @Override
  public int read(ByteBuffer destination, long offset) throws IOException {
    return real.read(destination, offset);
  }

  @Override
  public long position() throws IOException {
    return real.position();
  }

  @Override
  public long size() throws IOException {
    return real.size();
  }

  @Override
  public FileChannel position(long offset) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long read(ByteBuffer[] destinations, int first, int count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int write(ByteBuffer source) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long write(ByteBuffer[] sources, int first, int count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long transferTo(long offset, long count, WritableByteChannel target) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long transferFrom(ReadableByteChannel source, long offset, long count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public MappedByteBuffer map(MapMode mode, long offset, long size) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileLock lock(long offset, long size, boolean shared) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileLock tryLock(long offset, long size, boolean shared) throws IOException {
    return real.tryLock(offset, size, shared);
  }
}
