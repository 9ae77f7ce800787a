package io.crashpoint.fleet.worker;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Files that are not synced, and whose damage a checksum shows. */
final class ChecksumFiles {
  private ChecksumFiles() {}

  /** Throws {@link IOException} if {@code file} is damaged. */
  static byte[] readFile(Path file) throws IOException {
    try (InputStream input = new InflaterInputStream(Files.newInputStream(file))) {
      return input.readAllBytes();
    }
  }

  static void writeFile(Path file, byte[] content) throws IOException {
    Deflater checksumOnly = new Deflater(Deflater.NO_COMPRESSION);
    // DeflaterOutputStream does not close its target after a failed write.
    try (OutputStream target = Files.newOutputStream(file);
        OutputStream output = new DeflaterOutputStream(target, checksumOnly, 1 << 16)) {
      output.write(content);
    } finally {
      checksumOnly.end();
    }
  }
}
