package io.crashpoint.fleet.worker;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Measures all memory of a process and its descendants: heaps, buffers, classes and native code's.
 */
final class ResidentMemory {
  /** To list descendants, the JDK reads every process of the machine. */
  private static final int READS_PER_LISTING = 10;

  private final ProcessHandle root;
  private List<ProcessHandle> processes = List.of();
  private int readCount;

  ResidentMemory(ProcessHandle root) {
    this.root = root;
  }

  /** Omits the pages of files, which the kernel can drop. Returns 0 on a system without /proc. */
  long readBytes() {
    if (readCount++ % READS_PER_LISTING == 0) {
      processes = Stream.concat(Stream.of(root), root.descendants()).toList();
    }
    return processes.stream().mapToLong(ResidentMemory::readProcessBytes).sum();
  }

  private static long readProcessBytes(ProcessHandle process) {
    try {
      return Files.readAllLines(
              Path.of("/proc", Long.toString(process.pid()), "status"), StandardCharsets.ISO_8859_1)
          .stream()
          .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException processEnded) {
      return 0;
    }
  }
}
