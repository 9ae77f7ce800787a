package io.crashpoint.junit;

import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.target.Target;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Builds a target's bundle from the test's class path. Class directories become temporary jars. */
final class ClassPathBundle implements AutoCloseable {
  private final List<Path> temporaryJars = new ArrayList<>();
  private final TargetBundle bundle;

  ClassPathBundle(CrashpointTarget annotation) {
    List<Path> library =
        Arrays.stream(annotation.library()).map(ClassPathBundle::locateClass).distinct().toList();
    Path adapter = locateClass(annotation.adapter());
    List<Path> dependencies =
        Pattern.compile(Pattern.quote(File.pathSeparator))
            .splitAsStream(System.getProperty("java.class.path"))
            .map(entry -> Path.of(entry).toAbsolutePath().normalize())
            .filter(path -> Files.exists(path) && !library.contains(path) && !path.equals(adapter))
            .toList();
    bundle =
        new TargetBundle(
            annotation.adapter().getName(),
            List.of(writeJar(output -> writeServiceEntry(output, annotation)), packJar(adapter)),
            packJars(library),
            packJars(dependencies));
  }

  TargetBundle getBundle() {
    return bundle;
  }

  private static Path locateClass(Class<?> type) {
    var source = type.getProtectionDomain().getCodeSource();
    if (source == null) {
      throw new IllegalArgumentException(type.getName() + " is in no jar or class directory");
    }
    try {
      return Path.of(source.getLocation().toURI());
    } catch (URISyntaxException exception) {
      throw new IllegalArgumentException(exception);
    }
  }

  private List<Path> packJars(List<Path> entries) {
    return entries.stream().map(this::packJar).toList();
  }

  private Path packJar(Path entry) {
    if (!Files.isDirectory(entry)) {
      return entry;
    }
    return writeJar(
        output -> {
          try (Stream<Path> files = Files.walk(entry)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
              output.putNextEntry(
                  new ZipEntry(entry.relativize(file).toString().replace(File.separatorChar, '/')));
              Files.copy(file, output);
            }
          }
        });
  }

  /** Selects the annotation's adapter, whichever others the class path declares. */
  private static void writeServiceEntry(ZipOutputStream output, CrashpointTarget annotation)
      throws IOException {
    output.putNextEntry(new ZipEntry("META-INF/services/" + Target.class.getName()));
    output.write(annotation.adapter().getName().getBytes(StandardCharsets.UTF_8));
  }

  private interface JarContent {
    void writeEntries(ZipOutputStream output) throws IOException;
  }

  private Path writeJar(JarContent content) {
    try {
      Path jar = Files.createTempFile("crashpoint-", ".jar");
      temporaryJars.add(jar);
      try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
        content.writeEntries(output);
      }
      return jar;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws IOException {
    for (Path jar : temporaryJars) {
      Files.delete(jar);
    }
  }
}
