package io.crashpoint.junit;

import io.crashpoint.campaign.library.ClassPaths;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.target.Target;
import io.crashpoint.target.workload.Workload;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Builds a target's bundle from the test's class path. Class directories become temporary jars. */
final class ClassPathBundle implements AutoCloseable {
  private final List<Path> temporaryJars = new ArrayList<>();
  private final TargetBundle bundle;

  ClassPathBundle(CrashpointTarget annotation, Class<?> testClass) {
    List<Path> library =
        Arrays.stream(annotation.library()).map(ClassPaths::locateClass).distinct().toList();
    Path adapter = ClassPaths.locateClass(annotation.adapter());
    // A module may declare its workload only in module-info.class.
    List<? extends Class<?>> workloads =
        ServiceLoader.load(Workload.class, testClass.getClassLoader()).stream()
            .map(ServiceLoader.Provider::type)
            .toList();
    List<Path> dependencies =
        Stream.concat(
                ClassPaths.listEntries(testClass).stream(),
                Stream.concat(Stream.of(testClass), workloads.stream())
                    .map(ClassPaths::locateClass))
            .filter(path -> !library.contains(path) && !path.equals(adapter))
            .distinct()
            .toList();
    Path services =
        writeJar(
            output -> {
              writeServiceEntry(output, Target.class, List.of(annotation.adapter()));
              writeServiceEntry(output, Workload.class, workloads);
            });
    bundle =
        new TargetBundle(
                annotation.adapter().getName(),
                List.of(services, packJar(adapter)),
                List.of(),
                packJars(dependencies))
            .withLibraryJars(packJars(library));
  }

  TargetBundle getBundle() {
    return bundle;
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
          try (Stream<Path> files = Files.walk(entry, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
              output.putNextEntry(
                  new ZipEntry(entry.relativize(file).toString().replace(File.separatorChar, '/')));
              Files.copy(file, output);
            }
          }
        });
  }

  private static void writeServiceEntry(
      ZipOutputStream output, Class<?> service, List<? extends Class<?>> providers)
      throws IOException {
    output.putNextEntry(new ZipEntry("META-INF/services/" + service.getName()));
    for (Class<?> provider : providers) {
      output.write((provider.getName() + "\n").getBytes(StandardCharsets.UTF_8));
    }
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
