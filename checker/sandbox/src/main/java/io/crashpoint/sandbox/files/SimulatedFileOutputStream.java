package io.crashpoint.sandbox.files;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;

/** Replaces {@link FileOutputStream}. */
public class SimulatedFileOutputStream extends OutputStream {
  private final SimulatedFileDescriptor descriptor;

  public SimulatedFileOutputStream(String name) throws FileNotFoundException {
    this(name, false);
  }

  public SimulatedFileOutputStream(String name, boolean append) throws FileNotFoundException {
    this(new File(name), append);
  }

  public SimulatedFileOutputStream(File file) throws FileNotFoundException {
    this(file, false);
  }

  public SimulatedFileOutputStream(File file, boolean append) throws FileNotFoundException {
    this(
        new SimulatedFileDescriptor(
            PathCalls.openChannel(
                file,
                StandardOpenOption.WRITE,
                StandardOpenOption.CREATE,
                append ? StandardOpenOption.APPEND : StandardOpenOption.TRUNCATE_EXISTING)));
  }

  public SimulatedFileOutputStream(SimulatedFileDescriptor descriptor) {
    this.descriptor = descriptor;
  }

  public final SimulatedFileDescriptor getFD() {
    return descriptor;
  }

  public FileChannel getChannel() {
    return descriptor.getChannel(this);
  }

  @Override
  public void write(int value) throws IOException {
    descriptor.writeBytes(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    descriptor.writeBytes(bytes, 0, bytes.length);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    descriptor.writeBytes(bytes, offset, length);
  }

  @Override
  public void close() throws IOException {
    descriptor.closeFile();
  }
}
