package io.crashpoint.sandbox;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.crashpoint.sandbox.classes.ClassOutline;
import io.crashpoint.sandbox.coverage.InstrumentedClass;
import io.crashpoint.trace.Digests;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.tree.ClassNode;

/**
 * Stores rewritten classes between processes, one file for each. An entry is used only if its class
 * has the same content, and each class that its rewriting looked up has the same {@link
 * ClassOutline}. A missing, damaged or unwritable entry only costs the rewriting.
 */
final class RewriteCache {
  /** The launcher sets this variable. If it is unset or empty, nothing is cached. */
  static final String DIRECTORY_VARIABLE = "CRASHPOINT_CLASS_CACHE";

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final Path directory;
  private final String settings;
  private final BundleClasses classes;

  /** Computed on first use. The sandbox's jar also holds the class files of the JDK. */
  private static final class RewriterCode {
    static final long HASH =
        hashJars(
            List.of(
                RewriteCache.class,
                ClassReader.class,
                ClassNode.class,
                ClassRemapper.class,
                Digests.class));

    private static long hashJars(List<Class<?>> types) {
      HashStream64 hash = HASHER.hashStream();
      for (Class<?> type : types) {
        URI location =
            URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString());
        try (Stream<Path> files = Files.walk(Path.of(location))) {
          for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
            hash.putByteArray(Files.readAllBytes(file));
          }
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
      return hash.getAsLong();
    }
  }

  /**
   * Opens the cache in {@code directory}.
   *
   * @param settings describes all that the rewriting depends on, apart from class files
   */
  RewriteCache(Path directory, String settings, BundleClasses classes) {
    this.directory =
        directory.resolve(HexFormat.of().toHexDigits(HASHER.hashCharsToLong(settings)));
    this.settings = settings;
    this.classes = classes;
  }

  /** Returns the class with the binary name {@code className}, or null if no entry is valid. */
  @Nullable InstrumentedClass findClass(String className) {
    try {
      byte[] entry = Files.readAllBytes(getPath(className));
      DataInputStream input = new DataInputStream(new ByteArrayInputStream(entry));
      if (input.readLong() != HASHER.hashBytesToLong(entry, Long.BYTES, entry.length - Long.BYTES)
          || input.readLong() != computeKey(className)) {
        return null;
      }
      for (int count = input.readInt(); count > 0; count--) {
        String name = input.readUTF();
        long classHash = input.readLong();
        long outlineHash = input.readLong();
        // An unchanged class has the same outline, and need not be parsed.
        if (classHash != classes.hashClass(name) && outlineHash != classes.hashOutline(name)) {
          return null;
        }
      }
      return InstrumentedClass.readClass(input);
    } catch (IOException missingEntry) {
      return null;
    }
  }

  /** Stores a class whose rewriting looked up the classes with the internal {@code inputNames}. */
  void storeClass(String className, Collection<String> inputNames, InstrumentedClass rewritten) {
    try {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      DataOutputStream output = new DataOutputStream(bytes);
      output.writeLong(0);
      output.writeLong(computeKey(className));
      output.writeInt(inputNames.size());
      for (String name : inputNames) {
        output.writeUTF(name);
        output.writeLong(classes.hashClass(name));
        output.writeLong(classes.hashOutline(name));
      }
      rewritten.writeClass(output);
      byte[] entry = bytes.toByteArray();
      ByteBuffer.wrap(entry)
          .putLong(HASHER.hashBytesToLong(entry, Long.BYTES, entry.length - Long.BYTES));
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
      // The checksum rejects a file that another process is writing, or that two have written.
      Files.write(getPath(className), entry);
    } catch (IOException readOnlyOrFull) {
      // The next process rewrites the class again.
    }
  }

  /** A hash is a valid file name on every file system, even one that ignores case. */
  private Path getPath(String className) {
    return directory.resolve(HexFormat.of().toHexDigits(HASHER.hashCharsToLong(className)));
  }

  private long computeKey(String className) {
    return HASHER
        .hashStream()
        .putLong(RewriterCode.HASH)
        .putString(settings)
        .putString(className)
        .putLong(classes.hashClass(className.replace('.', '/')))
        .getAsLong();
  }
}
