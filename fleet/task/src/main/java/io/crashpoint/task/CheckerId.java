package io.crashpoint.task;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * Names a build of Crashpoint. Only the build that has encoded a task or an output may read it, on
 * a fleet or in a resumed campaign.
 */
public final class CheckerId {
  private CheckerId() {}

  /** Returns a hash of Crashpoint's own jars on the class path, as 16 hexadecimal digits. */
  public static String computeId() {
    return computeId(
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(File::new)
            .toList());
  }

  /** Returns the id of a JVM with the class path {@code classPath}. */
  public static String computeId(List<File> classPath) {
    List<File> jars =
        classPath.stream()
            .filter(file -> file.getName().startsWith("crashpoint-") && file.isFile())
            .sorted(Comparator.comparing(File::getName))
            .toList();
    // Unlike other hash functions, these two are machine code before the JVM has compiled anything.
    Checksum highHalf = new CRC32C();
    Checksum lowHalf = new CRC32();
    for (File jar : jars) {
      try {
        byte[] content = Files.readAllBytes(jar.toPath());
        highHalf.update(content);
        lowHalf.update(content);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return HexFormat.of().toHexDigits(highHalf.getValue() << Integer.SIZE | lowHalf.getValue());
  }
}
