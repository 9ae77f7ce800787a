package io.crashpoint.sandbox.files;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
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
    return descriptor.channel;
  }

  @Override
  public void write(int value) throws IOException {
    writeFully(descriptor.channel, ByteBuffer.wrap(new byte[] {(byte) value}));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    writeFully(descriptor.channel, ByteBuffer.wrap(bytes, offset, length));
  }

  @Override
  public void close() throws IOException {
    descriptor.channel.close();
  }

  private static void writeFully(FileChannel channel, ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      channel.write(source);
    }
  }
}
