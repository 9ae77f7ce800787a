package io.crashpoint.sandbox.files;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UnsupportedEncodingException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * An {@link OutputStreamWriter} that makes the writes of Java 17 on every JDK. Later versions start
 * with a smaller buffer, so the encoder is emptied after each call into one of a fixed size. The
 * default charset is always UTF-8.
 */
public class SimulatedStreamWriter extends OutputStreamWriter {
  private static final int BUFFER_BYTES = 8192;

  private static final class FixedBuffer extends OutputStream {
    final OutputStream output;
    final ByteBuffer pendingBytes;

    FixedBuffer(OutputStream output, int bufferBytes) {
      pendingBytes = ByteBuffer.allocate(bufferBytes);
      this.output = Objects.requireNonNull(output);
    }

    @Override
    public void write(int value) throws IOException {
      if (!pendingBytes.hasRemaining()) {
        writePendingBytes();
      }
      pendingBytes.put((byte) value);
    }

    void writePendingBytes() throws IOException {
      if (pendingBytes.position() > 0) {
        // As in the JDK, a failed write leaves the buffer flipped, which drops its bytes.
        pendingBytes.flip();
        output.write(pendingBytes.array(), 0, pendingBytes.limit());
        pendingBytes.clear();
      }
    }

    @Override
    public void close() throws IOException {
      try (output) {
        writePendingBytes();
        output.flush();
      }
    }
  }

  private final FixedBuffer buffer;

  public SimulatedStreamWriter(OutputStream output) {
    this(output, StandardCharsets.UTF_8);
  }

  public SimulatedStreamWriter(OutputStream output, String charsetName)
      throws UnsupportedEncodingException {
    this(output, findCharset(charsetName));
  }

  public SimulatedStreamWriter(OutputStream output, Charset charset) {
    this(
        output,
        charset
            .newEncoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE));
  }

  public SimulatedStreamWriter(OutputStream output, CharsetEncoder encoder) {
    this(output, encoder, BUFFER_BYTES);
  }

  SimulatedStreamWriter(OutputStream output, CharsetEncoder encoder, int bufferBytes) {
    this(new FixedBuffer(output, bufferBytes), encoder);
  }

  private SimulatedStreamWriter(FixedBuffer buffer, CharsetEncoder encoder) {
    super(buffer, encoder);
    this.buffer = buffer;
    lock = buffer.output;
  }

  private static Charset findCharset(String name) throws UnsupportedEncodingException {
    try {
      return Charset.forName(Objects.requireNonNull(name));
    } catch (IllegalArgumentException unknownName) {
      throw new UnsupportedEncodingException(name);
    }
  }

  @Override
  public void write(int character) throws IOException {
    super.write(character);
    super.flush();
  }

  @Override
  public void write(char[] characters, int offset, int length) throws IOException {
    super.write(characters, offset, length);
    super.flush();
  }

  @Override
  public void write(String text, int offset, int length) throws IOException {
    super.write(text, offset, length);
    super.flush();
  }

  @Override
  public Writer append(CharSequence text) throws IOException {
    super.append(text);
    super.flush();
    return this;
  }

  @Override
  public void flush() throws IOException {
    super.flush();
    buffer.writePendingBytes();
    buffer.output.flush();
  }
}
