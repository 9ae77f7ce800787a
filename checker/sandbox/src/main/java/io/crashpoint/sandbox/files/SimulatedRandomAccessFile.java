package io.crashpoint.sandbox.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crashpoint.disk.DiskChannel;
import io.crashpoint.sandbox.runtime.Overrides;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.OpenOption;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Replaces {@link RandomAccessFile}. As in Java 17, it writes a number one byte at a time. */
public class SimulatedRandomAccessFile implements DataInput, DataOutput, Closeable {
  private final SimulatedFileDescriptor descriptor;
  private final SimulatedFileInputStream input;
  private final DataInputStream numberInput;
  private final SimulatedFileOutputStream output;

  /** Passes each byte of a number through a subclass's {@code read()}, as Java 17 does. */
  private final class SingleByteInput extends InputStream {
    @Override
    public int read() throws IOException {
      return SimulatedRandomAccessFile.this.read();
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return super.read(bytes, offset, Math.min(length, 1));
    }
  }

  public SimulatedRandomAccessFile(String name, String mode) throws FileNotFoundException {
    this(new File(name), mode);
  }

  public SimulatedRandomAccessFile(File file, String mode) throws FileNotFoundException {
    this(new SimulatedFileDescriptor(PathCalls.openChannel(file, parseMode(mode))));
  }

  private SimulatedRandomAccessFile(SimulatedFileDescriptor descriptor) {
    input = new SimulatedFileInputStream(descriptor);
    numberInput =
        new DataInputStream(Overrides.hasOverride(this, "read()I") ? new SingleByteInput() : input);
    this.descriptor = descriptor;
    output = new SimulatedFileOutputStream(descriptor);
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
    return descriptor.getChannel(this);
  }

  public long getFilePointer() throws IOException {
    return descriptor.requireChannel().position();
  }

  public void seek(long position) throws IOException {
    if (position < 0) {
      throw new IOException("Negative seek offset");
    }
    descriptor.requireChannel().position(position);
  }

  public long length() throws IOException {
    return descriptor.requireChannel().size();
  }

  public void setLength(long length) throws IOException {
    try {
      descriptor.requireChannel().truncate(length);
    } catch (NonWritableChannelException | IllegalArgumentException exception) {
      throw new IOException("Invalid argument", exception);
    }
    if (length() < length) {
      ((DiskChannel) descriptor.requireChannel()).extendTo(length);
    }
  }

  @Override
  public void close() throws IOException {
    descriptor.closeFile();
  }

  public int read() throws IOException {
    return input.read();
  }

  public int read(byte[] bytes) throws IOException {
    return input.read(bytes);
  }

  public int read(byte[] bytes, int offset, int length) throws IOException {
    return input.read(bytes, offset, length);
  }

  @Override
  public void readFully(byte[] bytes) throws IOException {
    readFully(bytes, 0, bytes.length);
  }

  @Override
  public void readFully(byte[] bytes, int offset, int length) throws IOException {
    int readCount = 0;
    do {
      int count = read(bytes, offset + readCount, length - readCount);
      if (count < 0) {
        throw new EOFException();
      }
      readCount += count;
    } while (readCount < length);
  }

  /** Stops at the end of the file, and moves back to it from beyond, as the JDK does. */
  @Override
  public int skipBytes(int count) throws IOException {
    return count <= 0 ? 0 : (int) input.skip(Math.min(count, length() - getFilePointer()));
  }

  @Override
  public @Nullable String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    int value = read();
    for (; value >= 0 && value != '\n' && value != '\r'; value = read()) {
      line.append((char) value);
    }
    long position = getFilePointer();
    if (value == '\r' && read() != '\n') {
      seek(position);
    }
    return value < 0 && line.isEmpty() ? null : line.toString();
  }

  @Override
  public boolean readBoolean() throws IOException {
    return numberInput.readBoolean();
  }

  @Override
  public byte readByte() throws IOException {
    return numberInput.readByte();
  }

  @Override
  public int readUnsignedByte() throws IOException {
    return numberInput.readUnsignedByte();
  }

  @Override
  public short readShort() throws IOException {
    return numberInput.readShort();
  }

  @Override
  public int readUnsignedShort() throws IOException {
    return numberInput.readUnsignedShort();
  }

  @Override
  public char readChar() throws IOException {
    return numberInput.readChar();
  }

  @Override
  public int readInt() throws IOException {
    return numberInput.readInt();
  }

  @Override
  public long readLong() throws IOException {
    return numberInput.readLong();
  }

  @Override
  public float readFloat() throws IOException {
    return numberInput.readFloat();
  }

  @Override
  public double readDouble() throws IOException {
    return numberInput.readDouble();
  }

  @Override
  public String readUTF() throws IOException {
    return DataInputStream.readUTF(this);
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
    write(value ? 1 : 0);
  }

  @Override
  public void writeByte(int value) throws IOException {
    write(value);
  }

  @Override
  public void writeShort(int value) throws IOException {
    writeEachByte(value, Short.BYTES);
  }

  @Override
  public void writeChar(int value) throws IOException {
    writeEachByte(value, Character.BYTES);
  }

  @Override
  public void writeInt(int value) throws IOException {
    writeEachByte(value, Integer.BYTES);
  }

  @Override
  public void writeLong(long value) throws IOException {
    writeEachByte(value, Long.BYTES);
  }

  private void writeEachByte(long value, int byteCount) throws IOException {
    for (int index = byteCount - 1; index >= 0; index--) {
      write((int) (value >>> (index * Byte.SIZE)) & 0xFF);
    }
  }

  @Override
  public void writeFloat(float value) throws IOException {
    writeInt(Float.floatToIntBits(value));
  }

  @Override
  public void writeDouble(double value) throws IOException {
    writeLong(Double.doubleToLongBits(value));
  }

  @Override
  public void writeBytes(String value) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new DataOutputStream(bytes).writeBytes(value);
    output.write(bytes.toByteArray());
  }

  @Override
  public void writeChars(String value) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new DataOutputStream(bytes).writeChars(value);
    output.write(bytes.toByteArray());
  }

  @Override
  public void writeUTF(String value) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new DataOutputStream(bytes).writeUTF(value);
    write(bytes.toByteArray(), 0, bytes.size());
  }
}
