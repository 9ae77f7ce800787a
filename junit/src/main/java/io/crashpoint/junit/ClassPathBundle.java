package io.crashpoint.junit;

import io.crashpoint.campaign.library.ClassPaths;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.sandbox.management.EnvironmentCalls;
import io.crashpoint.target.Target;
import io.crashpoint.target.workload.Workload;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Builds a target's bundle from the test's class path. Class directories become temporary jars. */
final class ClassPathBundle implements AutoCloseable {
  private final List<Path> temporaryJars = new ArrayList<>();
  private final TargetBundle bundle;

  ClassPathBundle(CrashpointTarget annotation, Class<?> testClass) {
    List<Path> classPath = ClassPaths.listEntries(testClass);
    List<Path> libraryClasses =
        Arrays.stream(annotation.library()).map(ClassPaths::locateClass).toList();
    List<Path> library =
        Stream.concat(
                libraryClasses.stream(),
                classPath.stream()
                    .filter(entry -> holdsLibraryResources(entry, libraryClasses, classPath)))
            .distinct()
            .toList();
    // A module may declare its workload only in module-info.class.
    List<? extends Class<?>> workloads =
        ServiceLoader.load(Workload.class, testClass.getClassLoader()).stream()
            .map(ServiceLoader.Provider::type)
            .toList();
    List<Path> otherEntries =
        Stream.concat(classPath.stream(), Stream.of(ClassPaths.locateClass(testClass)))
            .filter(path -> !libraryClasses.contains(path))
            .distinct()
            .toList();
    Path adapter = ClassPaths.locateClass(annotation.adapter());
    // The first interception.properties counts, so the adapter's resources precede its bases.
    List<Path> adapterEntries =
        Stream.of(
                Stream.of(adapter),
                otherEntries.stream().filter(ClassPathBundle::isResourceDirectory),
                listBaseAdapters(annotation.adapter(), testClass).map(ClassPaths::locateClass),
                workloads.stream()
                    .flatMap(ClassPathBundle::listHierarchy)
                    .map(ClassPaths::locateClass))
            .flatMap(entries -> entries)
            .filter(path -> path.equals(adapter) || !libraryClasses.contains(path))
            .distinct()
            .toList();
    List<Path> dependencies =
        otherEntries.stream()
            .filter(path -> !adapterEntries.contains(path) && !library.contains(path))
            .toList();
    Path services =
        writeJar(
            output -> {
              writeServiceEntry(output, Target.class, List.of(annotation.adapter()));
              writeServiceEntry(output, Workload.class, workloads);
            });
    List<Path> adapterJars = new ArrayList<>(List.of(services));
    adapterJars.addAll(packJars(adapterEntries));
    for (Path entry : dependencies) {
      // A directory belongs to the project, so its variables count even beside other classes.
      Path file = entry.resolve(EnvironmentCalls.RESOURCE_NAME);
      if (Files.isRegularFile(file)) {
        adapterJars.add(writeJar(output -> copyEntry(output, entry, file)));
      }
    }
    bundle =
        new TargetBundle(
                annotation.adapter().getName(), adapterJars, List.of(), packJars(dependencies))
            .withLibraryJars(packJars(library));
  }

  /**
   * A directory without classes belongs to the class directory beside it. If it has none, it is the
   * library's, so that the old build of a merge gate cannot get a changed resource.
   */
  private static boolean holdsLibraryResources(
      Path entry, List<Path> libraryClasses, List<Path> classPath) {
    List<Path> owners =
        classPath.stream()
            .filter(other -> !other.equals(entry) && locateResources(other).equals(entry))
            .toList();
    return owners.isEmpty()
        ? libraryClasses.stream().anyMatch(Files::isDirectory)
            && isDirectoryWithoutClasses(entry)
            && !isResourceDirectory(entry)
        : owners.stream().anyMatch(libraryClasses::contains);
  }

  /**
   * Returns where Gradle or IntelliJ IDEA keeps the resources of the class directory {@code entry}.
   */
  private static Path locateResources(Path entry) {
    String path = entry.toString().replace(File.separatorChar, '/');
    return Path.of(path.replaceFirst("/classes(/\\w+(/\\w+))?$", "/resources$2"));
  }

  /**
   * Returns whether {@code entry} holds Crashpoint's resources and no class, as in a Gradle build.
   */
  private static boolean isResourceDirectory(Path entry) {
    return Files.isDirectory(entry.resolve("META-INF/crashpoint"))
        && isDirectoryWithoutClasses(entry);
  }

  private static boolean isDirectoryWithoutClasses(Path entry) {
    if (!Files.isDirectory(entry)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(entry, FileVisitOption.FOLLOW_LINKS)) {
      return files.noneMatch(file -> file.toString().endsWith(".class"));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the superclasses of {@code adapter}, and each declared target that it refers to. */
  private static Stream<Class<?>> listBaseAdapters(Class<?> adapter, Class<?> testClass) {
    String classFiles =
        listHierarchy(adapter).map(ClassPathBundle::readClassFile).collect(Collectors.joining());
    Stream<Class<?>> delegates =
        ServiceLoader.load(Target.class, testClass.getClassLoader()).stream()
            .<Class<?>>map(ServiceLoader.Provider::type)
            .filter(type -> classFiles.contains(type.getName().replace('.', '/')));
    return Stream.concat(Stream.of(adapter), delegates).flatMap(ClassPathBundle::listHierarchy);
  }

  /** Returns {@code type} and its superclasses, except those of the JDK and the adapter API. */
  private static Stream<Class<?>> listHierarchy(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .takeWhile(
            current ->
                !current.getName().startsWith("java.")
                    && !ClassPaths.locateClass(current)
                        .equals(ClassPaths.locateClass(Target.class)));
  }

  private static String readClassFile(Class<?> type) {
    try (InputStream input =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.ISO_8859_1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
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
            for (Path file : files.skip(1).filter(Files::exists).toList()) {
              copyEntry(output, entry, file);
            }
          }
        });
  }

  private static void copyEntry(ZipOutputStream output, Path directory, Path file)
      throws IOException {
    String name = directory.relativize(file).toString().replace(File.separatorChar, '/');
    // A lookup of a directory of resources needs its entry.
    output.putNextEntry(new ZipEntry(Files.isDirectory(file) ? name + "/" : name));
    if (Files.isRegularFile(file)) {
      Files.copy(file, output);
    }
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
