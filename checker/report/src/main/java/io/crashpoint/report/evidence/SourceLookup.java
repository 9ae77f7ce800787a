package io.crashpoint.report.evidence;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.simulator.node.FailureCause;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Finds a library's source lines: in its jars, or in a NAME-sources.jar beside NAME.jar. */
public final class SourceLookup {
  private static final int MAX_FRAME_COUNT = 3;

  /** Where a jar keeps sources that javac must not find on the class path. */
  private static final String SOURCE_DIRECTORY = "META-INF/sources/";

  private final LoadedTarget target;
  private final List<Path> jars;
  private final Map<String, List<String>> linesByFile = new HashMap<>();

  public SourceLookup(LoadedTarget target, List<Path> libraryJars) {
    this.target = target;
    jars =
        libraryJars.stream()
            .flatMap(jar -> Stream.of(jar, TargetBundle.locateSources(jar)))
            .filter(Files::isRegularFile)
            .toList();
  }

  /** Returns the innermost library frames of {@code stack}. */
  List<SourceLine> listLibraryFrames(Throwable stack) {
    return listLibraryFrames(Arrays.asList(stack.getStackTrace()), MAX_FRAME_COUNT);
  }

  public List<SourceLine> listLibraryFrames(List<StackTraceElement> stack, int maxFrameCount) {
    return stack.stream()
        .filter(frame -> target.isLibraryClass(frame.getClassName()))
        .limit(maxFrameCount)
        .map(frame -> new SourceLine(FailureCause.formatFrame(frame), findCode(frame)))
        .toList();
  }

  private String findCode(StackTraceElement frame) {
    String className = frame.getClassName();
    String directory = className.substring(0, className.lastIndexOf('.') + 1).replace('.', '/');
    List<String> lines =
        linesByFile.computeIfAbsent(directory + frame.getFileName(), this::readLines);
    int number = frame.getLineNumber();
    return number >= 1 && number <= lines.size() ? lines.get(number - 1).strip() : "";
  }

  private List<String> readLines(String entryName) {
    for (Path jar : jars) {
      try (ZipFile zipFile = new ZipFile(jar.toFile())) {
        ZipEntry entry = zipFile.getEntry(entryName);
        if (entry == null) {
          entry = zipFile.getEntry(SOURCE_DIRECTORY + entryName);
        }
        if (entry != null) {
          byte[] content = zipFile.getInputStream(entry).readAllBytes();
          return new String(content, StandardCharsets.UTF_8).lines().toList();
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return List.of();
  }
}
