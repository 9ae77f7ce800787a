package io.crashpoint.sandbox.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.StandardOpenOption;

/**
 * Replaces {@link RandomAccessFile}. It inherits the {@link DataInput} methods, and delegates the
 * {@link DataOutput} methods; neither side buffers.
 */
public class SimulatedRandomAccessFile extends DataInputStream implements DataOutput {
  private final SimulatedFileDescriptor descriptor;
  private final DataOutputStream output;

  public SimulatedRandomAccessFile(String name, String mode) throws FileNotFoundException {
    this(new File(name), mode);
  }

  public SimulatedRandomAccessFile(File file, String mode) throws FileNotFoundException {
    this(new SimulatedFileDescriptor(PathCalls.openChannel(file, parseMode(mode))));
  }

  private SimulatedRandomAccessFile(SimulatedFileDescriptor descriptor) {
    super(new SimulatedFileInputStream(descriptor));
    this.descriptor = descriptor;
    output = new DataOutputStream(new SimulatedFileOutputStream(descriptor));
  }

  private static OpenOption[] parseMode(String mode) {
    return switch (mode) {
      case "r" -> new OpenOption[] {READ};
      case "rw" -> new OpenOption[] {READ, WRITE, CREATE};
      case "rws" -> new OpenOption[] {READ, WRITE, CREATE, StandardOpenOption.SYNC};
      case "rwd" -> new OpenOption[] {READ, WRITE, CREATE, StandardOpenOption.DSYNC};
      default -> throw new IllegalArgumentException("mode '" + mode + "' is not r, rw, rws or rwd");
    };
  }

  public final SimulatedFileDescriptor getFD() {
    return descriptor;
  }

  public final FileChannel getChannel() {
    return descriptor.channel;
  }

  public long getFilePointer() throws IOException {
    return getChannel().position();
  }

  public void seek(long position) throws IOException {
    if (position < 0) {
      throw new IOException("seek position " + position + " is negative");
    }
    getChannel().position(position);
  }

  public long length() throws IOException {
    return getChannel().size();
  }

  public void setLength(long length) throws IOException {
    getChannel().truncate(length);
    MappedFiles.growFile(getChannel(), length);
  }

  @Override
  public void write(int value) throws IOException {
    output.write(value);
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    output.write(bytes);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    output.write(bytes, offset, length);
  }

  @Override
  public void writeBoolean(boolean value) throws IOException {
    output.writeBoolean(value);
  }

  @Override
  public void writeByte(int value) throws IOException {
    output.writeByte(value);
  }

  @Override
  public void writeShort(int value) throws IOException {
    output.writeShort(value);
  }

  @Override
  public void writeChar(int value) throws IOException {
    output.writeChar(value);
  }

  @Override
  public void writeInt(int value) throws IOException {
    output.writeInt(value);
  }

  @Override
  public void writeLong(long value) throws IOException {
    output.writeLong(value);
  }

  @Override
  public void writeFloat(float value) throws IOException {
    output.writeFloat(value);
  }

  @Override
  public void writeDouble(double value) throws IOException {
    output.writeDouble(value);
  }

  @Override
  public void writeBytes(String value) throws IOException {
    output.writeBytes(value);
  }

  @Override
  public void writeChars(String value) throws IOException {
    output.writeChars(value);
  }

  @Override
  public void writeUTF(String value) throws IOException {
    output.writeUTF(value);
  }
}
