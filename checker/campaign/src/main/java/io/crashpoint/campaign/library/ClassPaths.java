package io.crashpoint.campaign.library;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds the jars and class directories from which this JVM loads classes. */
public final class ClassPaths {
  private ClassPaths() {}

  /**
   * Returns the entries that {@code type} sees. A build tool may put them on the module path, or in
   * a class loader of its own, and the property java.class.path then lacks them.
   */
  public static List<Path> listEntries(Class<?> type) {
    Stream<Path> loaderEntries =
        Stream.iterate(type.getClassLoader(), Objects::nonNull, ClassLoader::getParent)
            .flatMap(
                loader ->
                    loader instanceof URLClassLoader urls
                        ? Stream.of(urls.getURLs())
                        : Stream.empty())
            .filter(url -> url.getProtocol().equals("file"))
            .map(ClassPaths::convertUrl);
    Stream<Path> systemEntries =
        Stream.concat(
            readPathProperty("java.class.path"),
            readPathProperty("jdk.module.path").flatMap(entry -> listModules(entry).stream()));
    return Stream.concat(loaderEntries, systemEntries).filter(Files::exists).distinct().toList();
  }

  private static Stream<Path> readPathProperty(String name) {
    return Stream.of(System.getProperty(name, "").split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> Path.of(entry).toAbsolutePath().normalize());
  }

  /** An {@code entry} of the module path is a module, or a directory of modules. */
  private static List<Path> listModules(Path entry) {
    if (!Files.isDirectory(entry) || isExplodedModule(entry)) {
      return List.of(entry);
    }
    try (Stream<Path> children = Files.list(entry)) {
      return children
          .filter(child -> child.toString().endsWith(".jar") || isExplodedModule(child))
          .sorted()
          .toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static boolean isExplodedModule(Path directory) {
    return Files.exists(directory.resolve("module-info.class"));
  }

  /** Returns the jar or class directory of {@code type}. */
  public static Path locateClass(Class<?> type) {
    var source = type.getProtectionDomain().getCodeSource();
    if (source == null) {
      throw new IllegalArgumentException(type.getName() + " is in no jar or class directory");
    }
    return convertUrl(source.getLocation());
  }

  private static Path convertUrl(URL url) {
    return Path.of(URI.create(url.toString())).normalize();
  }
}
