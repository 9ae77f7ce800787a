package io.crashpoint.sandbox.files;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;

/** Replaces {@link FileInputStream}. */
public class SimulatedFileInputStream extends InputStream {
  private final SimulatedFileDescriptor descriptor;

  public SimulatedFileInputStream(String name) throws FileNotFoundException {
    this(new File(name));
  }

  public SimulatedFileInputStream(File file) throws FileNotFoundException {
    this(new SimulatedFileDescriptor(PathCalls.openChannel(file, StandardOpenOption.READ)));
  }

  public SimulatedFileInputStream(SimulatedFileDescriptor descriptor) {

    this.descriptor = descriptor;
  }

  public final SimulatedFileDescriptor getFD() {
    return descriptor;
  }

  public FileChannel getChannel() {
    return descriptor.getChannel(this);
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return descriptor.readBytes(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] bytes) throws IOException {
    return descriptor.readBytes(bytes, 0, bytes.length);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    return descriptor.readBytes(bytes, offset, length);
  }

  @Override
  public long skip(long count) throws IOException {
    descriptor.movePosition(count);
    return count;
  }

  @Override
  public int available() throws IOException {
    return descriptor.countAvailableBytes();
  }

  @Override
  public void close() throws IOException {
    descriptor.closeFile();
  }
}
