package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DiskChannel;
import io.crashpoint.disk.DiskFileSystem;
import io.crashpoint.sandbox.runtime.Overrides;
import io.crashpoint.sandbox.runtime.Replaces;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Replaces the bulk methods of {@link InputStream} and {@link Files}, whose buffer sizes differ
 * between JDK versions. A fault is addressed by the occurrence of a call, so every JDK must make
 * the same calls.
 */
public final class StreamCalls {
  private static final int BUFFER_BYTES = 8192;
  private static final int MIN_WRITER_BUFFER_BYTES = 32;

  private StreamCalls() {}

  /** Reads the file's size in one call, and finds its end with a second. */
  @Replaces(Files.class)
  public static byte[] readAllBytes(Path path) throws IOException {
    try (SeekableByteChannel channel = Files.newByteChannel(path)) {
      if (channel instanceof DiskChannel file) {
        file.disableInterrupts();
      }
      long size = channel.size();
      if (size > Integer.MAX_VALUE) {
        throw new OutOfMemoryError("Required array size too large");
      }
      ByteBuffer content = ByteBuffer.allocate((int) size);
      int byteCount = 0;
      while (byteCount >= 0) {
        byteCount = channel.read(content.hasRemaining() ? content : ByteBuffer.allocate(1));
      }
      return content.hasRemaining()
          ? Arrays.copyOf(content.array(), content.position())
          : content.array();
    }
  }

  @Replaces(Files.class)
  public static String readString(Path path) throws IOException {
    return readString(path, StandardCharsets.UTF_8);
  }

  @Replaces(Files.class)
  public static String readString(Path path, Charset charset) throws IOException {
    return charset.newDecoder().decode(ByteBuffer.wrap(readAllBytes(path))).toString();
  }

  @Replaces(Files.class)
  public static Stream<String> lines(Path path) throws IOException {
    return lines(path, StandardCharsets.UTF_8);
  }

  /** On the default file system, the JDK reads three charsets through an interruptible channel. */
  @Replaces(Files.class)
  @SuppressWarnings("StreamResourceLeak") // The caller closes the stream.
  public static Stream<String> lines(Path path, Charset charset) throws IOException {
    if (!(path.getFileSystem() instanceof DiskFileSystem)
        || !Set.of(StandardCharsets.UTF_8, StandardCharsets.ISO_8859_1, StandardCharsets.US_ASCII)
            .contains(charset)) {
      return Files.lines(path, charset);
    }
    BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                Channels.newInputStream(FileChannel.open(path)), charset.newDecoder()));
    return reader
        .lines()
        .onClose(
            () -> {
              try {
                reader.close();
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            });
  }

  @Replaces(InputStream.class)
  public static byte[] readAllBytes(InputStream input) throws IOException {
    // Unlike InputStream, FileInputStream does not implement this method with readNBytes.
    return !(input instanceof SimulatedFileInputStream)
            && Overrides.hasOverride(input, "readNBytes(I)[B")
        ? input.readNBytes(Integer.MAX_VALUE)
        : readNBytes(input, Integer.MAX_VALUE);
  }

  @Replaces(InputStream.class)
  public static byte[] readNBytes(InputStream input, int maxBytes) throws IOException {
    if (maxBytes < 0) {
      throw new IllegalArgumentException("maxBytes is negative: " + maxBytes);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    copyBytes(input, output, maxBytes);
    return output.toByteArray();
  }

  @Replaces(InputStream.class)
  public static long transferTo(InputStream input, OutputStream output) throws IOException {
    return copyBytes(input, output, Long.MAX_VALUE);
  }

  @Replaces(Files.class)
  public static long copy(InputStream input, Path target, CopyOption... options)
      throws IOException {
    Objects.requireNonNull(input);
    InputStream source =
        new FilterInputStream(input) {
          @Override
          public long transferTo(OutputStream output) throws IOException {
            return Overrides.hasOverride(input, "transferTo(Ljava/io/OutputStream;)J")
                ? input.transferTo(output)
                : StreamCalls.transferTo(input, output);
          }
        };
    return Files.copy(source, target, options);
  }

  @Replaces(Files.class)
  public static long copy(Path source, OutputStream output) throws IOException {
    try (InputStream input = Files.newInputStream(source)) {
      return transferTo(input, output);
    }
  }

  /** The JDK returns a file stream's own channel, but does not know the simulated class. */
  @Replaces(Channels.class)
  public static WritableByteChannel newChannel(OutputStream output) {
    return output.getClass() == SimulatedFileOutputStream.class
        ? ((SimulatedFileOutputStream) output).getChannel()
        : Channels.newChannel(output);
  }

  @Replaces(Channels.class)
  public static ReadableByteChannel newChannel(InputStream input) {
    return input.getClass() == SimulatedFileInputStream.class
        ? ((SimulatedFileInputStream) input).getChannel()
        : Channels.newChannel(input);
  }

  @Replaces(Channels.class)
  public static InputStream newInputStream(ReadableByteChannel channel) {
    return ChannelOwner.createInputStream(channel);
  }

  @Replaces(Channels.class)
  public static Reader newReader(ReadableByteChannel channel, String charsetName) {
    return newReader(channel, Charset.forName(charsetName));
  }

  @Replaces(Channels.class)
  public static Reader newReader(ReadableByteChannel channel, Charset charset) {
    return newReader(channel, charset.newDecoder(), -1);
  }

  @Replaces(Channels.class)
  public static Reader newReader(
      ReadableByteChannel channel, CharsetDecoder decoder, int bufferBytes) {
    return ChannelOwner.guardReader(Channels.newReader(channel, decoder, bufferBytes), channel);
  }

  /** Stands for the reader that a {@link java.util.Scanner} creates over {@code channel}. */
  public static Readable createScannerSource(ReadableByteChannel channel) {
    return newReader(channel, Charset.defaultCharset());
  }

  public static Readable createScannerSource(ReadableByteChannel channel, String charsetName) {
    return newReader(channel, charsetName);
  }

  public static Readable createScannerSource(ReadableByteChannel channel, Charset charset) {
    return newReader(channel, charset);
  }

  @Replaces(Channels.class)
  public static OutputStream newOutputStream(WritableByteChannel channel) {
    return ChannelOwner.createOutputStream(channel);
  }

  @Replaces(Channels.class)
  public static Writer newWriter(WritableByteChannel channel, String charsetName) {
    return newWriter(channel, Charset.forName(charsetName));
  }

  @Replaces(Channels.class)
  public static Writer newWriter(WritableByteChannel channel, Charset charset) {
    return newWriter(channel, charset.newEncoder(), -1);
  }

  @Replaces(Channels.class)
  public static Writer newWriter(
      WritableByteChannel channel, CharsetEncoder encoder, int bufferBytes) {
    return new SimulatedStreamWriter(
        newOutputStream(channel),
        encoder.reset(),
        bufferBytes < 0 ? BUFFER_BYTES : Math.max(MIN_WRITER_BUFFER_BYTES, bufferBytes));
  }

  private static long copyBytes(InputStream input, OutputStream output, long maxBytes)
      throws IOException {
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, maxBytes)];
    long byteCount = 0;
    while (byteCount < maxBytes) {
      int length = input.read(buffer, 0, (int) Math.min(buffer.length, maxBytes - byteCount));
      if (length < 0) {
        break;
      }
      output.write(buffer, 0, length);
      byteCount += length;
    }
    return byteCount;
  }
}
