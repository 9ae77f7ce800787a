package io.crashpoint.sandbox;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.crashpoint.sandbox.coverage.LibraryLines;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The jars of one target: its adapter, the library under test, and what those two depend on.
 *
 * @param earlierJars the library jars of the builds to upgrade from
 */
public record TargetBundle(
    String name,
    List<Path> adapterJars,
    List<Path> libraryJars,
    List<Path> dependencyJars,
    List<Path> earlierJars) {
  private static final Pattern SAVED_BUILD_PATH = Pattern.compile(".*/[0-9a-f]{16}");

  public TargetBundle(
      String name, List<Path> adapterJars, List<Path> libraryJars, List<Path> dependencyJars) {
    this(name, adapterJars, libraryJars, dependencyJars, List.of());
  }

  /**
   * Finds the jars in {@code home/targets/NAME/{adapter,library,dependencies}}.
   *
   * @param name a built-in target, or the path of a directory with the same layout; a name with a
   *     separator is always a path
   * @param libraryOverrides if not empty, replaces every jar in {@code library}; a directory stands
   *     for its jars
   * @throws IllegalArgumentException if the target is unknown, a jar is unusable, the adapter or
   *     the library has two versions of a class, or a dependency has two versions
   */
  public static TargetBundle locate(Path home, String name, List<Path> libraryOverrides) {
    Path targetsDirectory = home.resolve("targets");
    Stream<Path> candidates =
        name.contains("/")
            ? Stream.of(Path.of(name))
            : Stream.of(
                targetsDirectory.resolve(name),
                Path.of(name),
                targetsDirectory.resolve(name.toLowerCase(Locale.ROOT)));
    Path directory =
        candidates
            .filter(TargetBundle::isTargetDirectory)
            .findFirst()
            .orElseThrow(() -> createUnknownTargetError(targetsDirectory, name));
    boolean isBuiltIn = !directory.equals(Path.of(name));
    TargetBundle bundle =
        new TargetBundle(
            isBuiltIn ? String.valueOf(directory.getFileName()) : name,
            listJars(directory.resolve("adapter")),
            listJars(directory.resolve("library")),
            listJars(directory.resolve("dependencies")));
    rejectConflictingClasses("adapter", bundle.adapterJars);
    // A saved build has the class path of its campaign, whose order a build tool may have chosen.
    if (!SAVED_BUILD_PATH.matcher(directory.toAbsolutePath().normalize().toString()).matches()) {
      rejectDuplicateDependencies(bundle.dependencyJars);
    }
    if (libraryOverrides.isEmpty()) {
      rejectConflictingClasses("library", bundle.libraryJars);
      return bundle;
    }
    return bundle.withLibraryPaths(libraryOverrides);
  }

  /** Like {@link #withLibraryJars}, but a directory among {@code paths} stands for its jars. */
  public TargetBundle withLibraryPaths(List<Path> paths) {
    return withLibraryJars(paths.stream().flatMap(path -> expandDirectory(path).stream()).toList());
  }

  /** Returns the library beside the adapter, which {@link #libraryJars} may override. */
  public List<Path> listInstalledJars() {
    return adapterJars.isEmpty()
        ? List.of()
        : listJars(adapterJars.get(0).resolve("../../library").normalize());
  }

  /** Returns the adapter, library, dependency and earlier jars, in that order. */
  public List<Path> listAllJars() {
    return Stream.of(adapterJars, libraryJars, dependencyJars, earlierJars)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns this bundle with the result of {@code mapper} in place of each jar. */
  public TargetBundle mapJars(UnaryOperator<Path> mapper) {
    return new TargetBundle(
        name,
        adapterJars.stream().map(mapper).toList(),
        libraryJars.stream().map(mapper).toList(),
        dependencyJars.stream().map(mapper).toList(),
        earlierJars.stream().map(mapper).toList());
  }

  /** Returns the path that the sources of {@code jar} have, if they lie beside it. */
  public static Path locateSources(Path jar) {
    return Path.of(jar.toString().replaceFirst("\\.jar$", "-sources.jar"));
  }

  /** Returns whether two target names are one built-in name, or spell one path. */
  public static boolean isSameTarget(String first, String second) {
    return first.equalsIgnoreCase(second)
        || Path.of(first)
            .toAbsolutePath()
            .normalize()
            .equals(Path.of(second).toAbsolutePath().normalize());
  }

  private static List<Path> expandDirectory(Path path) {
    List<Path> jars = Files.isDirectory(path) ? listJars(path) : List.of(path);
    if (jars.isEmpty()) {
      throw new IllegalArgumentException("the library directory " + path + " contains no jar");
    }
    return jars;
  }

  /**
   * Returns this bundle with {@code jars} in place of every library jar.
   *
   * @throws IllegalArgumentException if {@code jars} are not one build of the same library
   */
  public TargetBundle withLibraryJars(List<Path> jars) {
    Set<String> classFiles = listClassFiles(jars);
    if (!libraryJars.isEmpty() && Collections.disjoint(listClassFiles(libraryJars), classFiles)) {
      throw new IllegalArgumentException(
          "library %s contains no class of target '%s', whose library is %s"
              .formatted(jars, name, libraryJars.stream().map(Path::getFileName).toList()));
    }
    rejectConflictingClasses("library", jars);
    return new TargetBundle(name, adapterJars, List.copyOf(jars), dependencyJars, earlierJars);
  }

  public TargetBundle withEarlierJars(List<Path> jars) {
    return new TargetBundle(name, adapterJars, libraryJars, dependencyJars, List.copyOf(jars));
  }

  /**
   * Returns a bundle for each earlier build. A jar that repeats a class of the preceding jars
   * starts the next build.
   *
   * @throws IllegalArgumentException if a jar is unusable, or a build is not of the same library
   */
  public List<TargetBundle> listEarlierBundles() {
    List<List<Path>> builds = new ArrayList<>();
    for (Path jar : earlierJars) {
      if (builds.isEmpty()
          || !Collections.disjoint(
              listClassFiles(builds.get(builds.size() - 1)), listClassFiles(List.of(jar)))) {
        builds.add(new ArrayList<>());
      }
      builds.get(builds.size() - 1).add(jar);
    }
    return builds.stream().map(withEarlierJars(List.of())::withLibraryJars).toList();
  }

  /**
   * Returns 16 hexadecimal digits that depend on the name, size and CRC-32 of every jar entry, and
   * not on the jars' paths, order, timestamps or manifests.
   */
  public String computeBuildId() {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    for (List<Path> jars : List.of(adapterJars, libraryJars, dependencyJars)) {
      List<ZipEntry> entries =
          listEntries(jars)
              .filter(entry -> !entry.isDirectory() && !isBuildMetadata(entry.getName()))
              .sorted(Comparator.comparing(ZipEntry::getName).thenComparing(ZipEntry::getCrc))
              .toList();
      for (ZipEntry entry : entries) {
        hash.putString(entry.getName()).putLong(entry.getSize()).putLong(entry.getCrc());
      }
      hash.putInt(entries.size());
    }
    listEarlierBundles().forEach(earlier -> hash.putString(earlier.computeBuildId()));
    return HexFormat.of().toHexDigits(hash.getAsLong());
  }

  /** Returns the entry names of the classes in {@code jars}. */
  static Set<String> listClassFiles(List<Path> jars) {
    return listEntries(jars)
        .filter(TargetBundle::isClassFile)
        .map(ZipEntry::getName)
        .collect(Collectors.toSet());
  }

  static boolean isClassFile(ZipEntry entry) {
    return LibraryLines.isClassEntry(entry.getName()) && !entry.getName().endsWith("-info.class");
  }

  /**
   * Unrelated jars often repeat a few classes, so two jars count as versions of one dependency only
   * if they share at least half of the classes of one.
   */
  private static void rejectDuplicateDependencies(List<Path> jars) {
    Map<Path, Set<String>> classFilesByJar = new LinkedHashMap<>();
    for (Path jar : jars) {
      Set<String> classFiles = listClassFiles(List.of(jar));
      classFilesByJar.forEach(
          (otherJar, otherFiles) -> {
            long sharedCount = classFiles.stream().filter(otherFiles::contains).count();
            if (sharedCount > 0
                && 2 * sharedCount >= Math.min(classFiles.size(), otherFiles.size())) {
              rejectConflictingClasses("dependency", List.of(otherJar, jar));
            }
          });
      classFilesByJar.put(jar, classFiles);
    }
  }

  /** The first jar would hide the other's class, although the build id covers both. */
  private static void rejectConflictingClasses(String componentName, List<Path> jars) {
    Map<String, Long> checksums = new HashMap<>();
    for (ZipEntry entry : listEntries(jars).filter(TargetBundle::isClassFile).toList()) {
      if (checksums.computeIfAbsent(entry.getName(), name -> entry.getCrc()) != entry.getCrc()) {
        throw new IllegalArgumentException(
            "%s %s contains two versions of %s; keep only the jars of one build"
                .formatted(componentName, jars, entry.getName()));
      }
    }
  }

  private static boolean isBuildMetadata(String entryName) {
    return entryName.equals("META-INF/MANIFEST.MF") || entryName.startsWith("META-INF/maven/");
  }

  private static Stream<ZipEntry> listEntries(List<Path> jars) {
    return jars.stream().flatMap(jar -> readEntries(jar).stream());
  }

  private static List<? extends ZipEntry> readEntries(Path jar) {
    if (!Files.exists(jar)) {
      throw new IllegalArgumentException("jar " + jar + " does not exist");
    }
    try (ZipFile zipFile = new ZipFile(jar.toFile())) {
      return zipFile.stream().toList();
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          jar + " is not a readable jar file: " + exception.getMessage(), exception);
    }
  }

  private static boolean isTargetDirectory(Path directory) {
    return !listJars(directory.resolve("adapter")).isEmpty();
  }

  private static IllegalArgumentException createUnknownTargetError(
      Path targetsDirectory, String name) {
    List<Path> knownNames =
        listChildren(targetsDirectory).stream()
            .filter(TargetBundle::isTargetDirectory)
            .map(Path::getFileName)
            .toList();
    return new IllegalArgumentException(
        "unknown target '%s': expected one of %s, or a directory that contains adapter/*.jar"
            .formatted(name, knownNames));
  }

  static List<Path> listJars(Path directory) {
    return listChildren(directory).stream()
        .filter(path -> path.toString().endsWith(".jar"))
        .toList();
  }

  private static List<Path> listChildren(Path directory) {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(directory)) {
      return children.sorted().toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
