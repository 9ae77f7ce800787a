package io.crashpoint.disk.internal.nio;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.ProviderMismatchException;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A Unix path, whatever the host's operating system and locale. */
final class SimulatedPath implements Path {
  private final SimulatedFileSystem fileSystem;
  private final boolean isAbsolute;

  /** Empty for the root and for the empty path. */
  private final List<String> names;

  private final String text;

  private SimulatedPath(SimulatedFileSystem fileSystem, boolean isAbsolute, List<String> names) {
    this(fileSystem, isAbsolute, names, joinNames(isAbsolute, names));
  }

  private SimulatedPath(
      SimulatedFileSystem fileSystem, boolean isAbsolute, List<String> names, String text) {
    this.fileSystem = fileSystem;
    this.isAbsolute = isAbsolute;
    this.names = names;
    this.text = text;
  }

  private static String joinNames(boolean isAbsolute, List<String> names) {
    String relative = names.size() == 1 ? names.get(0) : String.join("/", names);
    return isAbsolute ? "/".concat(relative) : relative;
  }

  static SimulatedPath parsePath(SimulatedFileSystem fileSystem, String text) {
    if (text.indexOf(0) >= 0) {
      throw new InvalidPathException(text, "Nul character not allowed");
    }
    if (!text.isEmpty() && text.indexOf('/') < 0) {
      return new SimulatedPath(fileSystem, false, List.of(text), text);
    }
    List<String> names = new ArrayList<>(Arrays.asList(text.split("/", -1)));
    names.removeIf(String::isEmpty);
    boolean isAbsolute = text.startsWith("/");
    boolean isCanonical = !text.endsWith("/") && !text.contains("//");
    return new SimulatedPath(
        fileSystem, isAbsolute, names, isCanonical ? text : joinNames(isAbsolute, names));
  }

  static SimulatedPath castPath(Path path) {
    if (Objects.requireNonNull(path) instanceof SimulatedPath simulated) {
      return simulated;
    }
    throw new ProviderMismatchException(path + " is not on a simulated disk");
  }

  List<String> getNames() {
    return names;
  }

  private boolean isEmpty() {
    return text.isEmpty();
  }

  @Override
  public SimulatedFileSystem getFileSystem() {
    return fileSystem;
  }

  @Override
  public boolean isAbsolute() {
    return isAbsolute;
  }

  @Override
  public @Nullable Path getRoot() {
    return isAbsolute ? new SimulatedPath(fileSystem, true, List.of()) : null;
  }

  @Override
  public @Nullable Path getFileName() {
    return getNameCount() == 0 ? null : getName(getNameCount() - 1);
  }

  @Override
  public @Nullable Path getParent() {
    if (names.size() < (isAbsolute ? 1 : 2)) {
      return null;
    }
    return new SimulatedPath(fileSystem, isAbsolute, names.subList(0, names.size() - 1));
  }

  @Override
  public int getNameCount() {
    return isEmpty() ? 1 : names.size();
  }

  @Override
  public Path getName(int index) {
    return subpath(index, index + 1);
  }

  @Override
  public Path subpath(int beginIndex, int endIndex) {
    if (beginIndex < 0 || endIndex > getNameCount() || beginIndex >= endIndex) {
      throw new IllegalArgumentException(
          "Invalid beginIndex " + beginIndex + " or endIndex " + endIndex + " for '" + text + "'");
    }
    return isEmpty()
        ? this
        : new SimulatedPath(fileSystem, false, names.subList(beginIndex, endIndex));
  }

  @Override
  public boolean startsWith(Path other) {
    return other instanceof SimulatedPath prefix
        && prefix.isAbsolute == isAbsolute
        && prefix.isEmpty() == isEmpty()
        && Collections.indexOfSubList(names, prefix.names) == 0;
  }

  @Override
  public boolean endsWith(Path other) {
    if (!(other instanceof SimulatedPath suffix)) {
      return false;
    } else if (suffix.isAbsolute || suffix.isEmpty()) {
      return text.equals(suffix.text);
    }
    int start = names.size() - suffix.names.size();
    return start >= 0 && names.subList(start, names.size()).equals(suffix.names);
  }

  @Override
  public SimulatedPath normalize() {
    List<String> result = new ArrayList<>();
    for (String name : names) {
      boolean isParent = name.equals("..");
      if (isParent && !result.isEmpty() && !result.get(result.size() - 1).equals("..")) {
        result.remove(result.size() - 1);
      } else if (!name.equals(".") && !(isParent && isAbsolute)) {
        result.add(name);
      }
    }
    return new SimulatedPath(fileSystem, isAbsolute, result);
  }

  @Override
  public Path resolve(Path other) {
    SimulatedPath child = castPath(other);
    if (child.isAbsolute) {
      return child;
    }
    String[] result = new String[names.size() + child.names.size()];
    for (int index = 0; index < result.length; index++) {
      result[index] =
          index < names.size() ? names.get(index) : child.names.get(index - names.size());
    }
    // Unlike the StringBuilder behind +, concat never grows a buffer.
    String separator = names.isEmpty() || child.isEmpty() ? "" : "/";
    return new SimulatedPath(
        fileSystem, isAbsolute, Arrays.asList(result), text.concat(separator).concat(child.text));
  }

  @Override
  public Path relativize(Path other) {
    SimulatedPath target = castPath(other);
    if (target.isAbsolute != isAbsolute) {
      throw new IllegalArgumentException(
          "Only one of '" + text + "' and '" + other + "' is absolute");
    } else if (isEmpty()) {
      return target;
    }
    List<String> base = normalize().names;
    List<String> targetNames = target.normalize().names;
    int commonCount = 0;
    while (commonCount < Math.min(base.size(), targetNames.size())
        && base.get(commonCount).equals(targetNames.get(commonCount))) {
      commonCount++;
    }
    if (base.subList(commonCount, base.size()).contains("..")) {
      throw new IllegalArgumentException("No relative path from '" + text + "' to '" + other + "'");
    }
    List<String> result = new ArrayList<>(Collections.nCopies(base.size() - commonCount, ".."));
    result.addAll(targetNames.subList(commonCount, targetNames.size()));
    return new SimulatedPath(fileSystem, false, result);
  }

  @Override
  public SimulatedPath toAbsolutePath() {
    return isAbsolute ? this : new SimulatedPath(fileSystem, true, names);
  }

  @Override
  public Path toRealPath(LinkOption... options) throws IOException {
    fileSystem.provider().checkAccess(this);
    return toAbsolutePath().normalize();
  }

  @Override
  public URI toUri() {
    throw Unsupported.createException("Path.toUri");
  }

  @Override
  public File toFile() {
    throw Unsupported.createException("Path.toFile");
  }

  @Override
  public WatchKey register(
      WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
    throw Unsupported.createException("Path.register");
  }

  @Override
  public int compareTo(Path other) {
    return text.compareTo(((SimulatedPath) other).text);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SimulatedPath path
        && path.fileSystem.sharesNamesWith(fileSystem)
        && path.text.equals(text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
