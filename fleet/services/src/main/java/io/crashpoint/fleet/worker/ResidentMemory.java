package io.crashpoint.fleet.worker;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.LoggerFactory;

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

  /**
   * Returns this process's freed native memory to the kernel. glibc otherwise keeps the gaps
   * between live buffers, up to 900 MiB with Ratis. Does nothing on a JVM without that command.
   */
  static void trimNativeHeap() {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "systemTrimNativeHeap",
              null,
              null);
    } catch (JMException exception) {
      LoggerFactory.getLogger(ResidentMemory.class).debug("cannot trim the native heap", exception);
    }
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
