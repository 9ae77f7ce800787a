package io.crashpoint.fleet.worker;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Detects that a jar has become unreadable or has changed since this JVM first used it. A run loads
 * classes lazily, and would report that as its own failure.
 */
final class JarVerifier {
  /** The file stays open, as in a class loader, which does not see a repaired copy either. */
  private record OpenJar(RandomAccessFile file, long checksum) {}

  private final Map<Path, OpenJar> jars = new HashMap<>();
  private final byte[] buffer = new byte[1 << 16];

  /** {@code jar} must be intact now. */
  synchronized void addJar(Path jar) throws WorkerFaultException {
    if (!jars.containsKey(jar)) {
      try {
        RandomAccessFile file = new RandomAccessFile(jar.toFile(), "r");
        jars.put(jar, new OpenJar(file, computeChecksum(file)));
      } catch (IOException exception) {
        throw new WorkerFaultException("cannot read " + jar + ": " + exception);
      }
    }
  }

  /** Returns the fault of one of {@code usedJars}, or the empty string. */
  synchronized String findFault(Collection<Path> usedJars) {
    for (Path jar : usedJars) {
      OpenJar open = jars.get(jar);
      try {
        if (open != null && computeChecksum(open.file()) != open.checksum()) {
          return jar + " has changed since it was verified";
        }
      } catch (IOException exception) {
        return "cannot read " + jar + ": " + exception;
      }
    }
    return "";
  }

  private long computeChecksum(RandomAccessFile file) throws IOException {
    CRC32C checksum = new CRC32C();
    file.seek(0);
    for (int count = file.read(buffer); count >= 0; count = file.read(buffer)) {
      checksum.update(buffer, 0, count);
    }
    return checksum.getValue();
  }
}
