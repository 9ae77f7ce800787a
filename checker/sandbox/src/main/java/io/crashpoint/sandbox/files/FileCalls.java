package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DiskFileSystem;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.ExitDeletions;
import io.crashpoint.sandbox.runtime.Overrides;
import io.crashpoint.sandbox.runtime.Replaces;
import java.io.File;
import java.io.FileFilter;
import java.io.FilenameFilter;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the methods of {@link File} that touch the file system. Like them, most report a failed
 * system call through their result.
 */
public final class FileCalls {
  private FileCalls() {}

  interface PathFunction<T> {
    T apply(Path path) throws IOException;
  }

  @Replaces(File.class)
  public static Path toPath(File file) {
    return PathCalls.get(file.getPath());
  }

  @Replaces(File.class)
  public static boolean exists(File file) {
    return applyOrDefault(file, Files::exists, false);
  }

  @Replaces(File.class)
  public static boolean isFile(File file) {
    return applyOrDefault(file, Files::isRegularFile, false);
  }

  @Replaces(File.class)
  public static boolean isDirectory(File file) {
    return applyOrDefault(file, Files::isDirectory, false);
  }

  @Replaces(File.class)
  public static boolean canRead(File file) {
    return applyOrDefault(file, Files::isReadable, false);
  }

  @Replaces(File.class)
  public static boolean canWrite(File file) {
    return applyOrDefault(file, Files::isWritable, false);
  }

  @Replaces(File.class)
  public static boolean canExecute(File file) {
    return applyOrDefault(file, Files::isExecutable, false);
  }

  @Replaces(File.class)
  public static long length(File file) {
    return applyOrDefault(file, Files::size, 0L);
  }

  @Replaces(File.class)
  public static long getTotalSpace(File file) {
    return applyOrDefault(file, path -> Files.getFileStore(path).getTotalSpace(), 0L);
  }

  @Replaces(File.class)
  public static long getUsableSpace(File file) {
    return applyOrDefault(file, path -> Files.getFileStore(path).getUsableSpace(), 0L);
  }

  @Replaces(File.class)
  public static long getFreeSpace(File file) {
    return getUsableSpace(file);
  }

  @Replaces(File.class)
  public static long lastModified(File file) {
    return applyOrDefault(file, path -> Files.getLastModifiedTime(path).toMillis(), 0L);
  }

  @Replaces(File.class)
  public static boolean setLastModified(File file, long timeMillis) {
    if (timeMillis < 0) {
      throw new IllegalArgumentException("Negative time");
    }
    return tryCall(file, path -> Files.setLastModifiedTime(path, FileTime.fromMillis(timeMillis)));
  }

  @Replaces(File.class)
  public static boolean createNewFile(File file) throws IOException {
    try {
      Path path = PathCalls.resolveFile(file);
      if (path.getFileSystem() instanceof DiskFileSystem disk && disk.hasEntry(path)) {
        return false; // The exception would cost more than the rest of the call.
      }
      Files.createFile(path);
      return true;
    } catch (FileAlreadyExistsException exception) {
      return false;
    } catch (IOException exception) {
      throw new IOException(PathCalls.getReason(exception), exception);
    }
  }

  @Replaces(File.class)
  public static File createTempFile(
      String prefix, @Nullable String suffix, @Nullable File directory) throws IOException {
    if (prefix.length() < 3) {
      throw new IllegalArgumentException("Prefix string \"" + prefix + "\" too short");
    } else if (directory == null) {
      throw Escapes.blockEscape(
          "a temporary file without a directory; pass one below the data directory");
    }
    File file =
        PathCalls.toFile(
            PathCalls.createUnusedPath(
                PathCalls.resolveFile(directory),
                prefix,
                Objects.requireNonNullElse(suffix, ".tmp")));
    createNewFile(file);
    return file;
  }

  @Replaces(File.class)
  public static boolean mkdir(File file) {
    return tryCall(file, Files::createDirectory);
  }

  @Replaces(File.class)
  public static boolean mkdirs(File file) {
    if (Overrides.hasOverride(file, "exists()Z") ? file.exists() : exists(file)) {
      return false;
    }
    return (Overrides.hasOverride(file, "mkdir()Z") && file.mkdir())
        || tryCall(file, Files::createDirectories);
  }

  @Replaces(File.class)
  public static boolean delete(File file) {
    return applyOrDefault(file, Files::deleteIfExists, false);
  }

  @Replaces(File.class)
  public static void deleteOnExit(File file) {
    tryCall(
        file,
        path -> {
          ExitDeletions.addPath(path);
          return path;
        });
  }

  @Replaces(File.class)
  public static URI toURI(File file) throws URISyntaxException {
    String path = getAbsolutePath(file);
    return new URI(
        "file", null, !path.endsWith("/") && isDirectory(file) ? path + "/" : path, null);
  }

  @Replaces(File.class)
  public static boolean renameTo(File file, File destination) {
    return tryCall(
        file,
        path ->
            Files.move(path, PathCalls.resolveFile(destination), StandardCopyOption.ATOMIC_MOVE));
  }

  @Replaces(File.class)
  public static String getAbsolutePath(File file) {
    return file.isAbsolute() ? file.getPath() : "/" + file.getPath();
  }

  @Replaces(File.class)
  public static File getAbsoluteFile(File file) {
    return new File(
        Overrides.hasOverride(file, "getAbsolutePath()Ljava/lang/String;")
            ? file.getAbsolutePath()
            : getAbsolutePath(file));
  }

  @Replaces(File.class)
  public static String getCanonicalPath(File file) {
    return toPath(file).toAbsolutePath().normalize().toString();
  }

  @Replaces(File.class)
  public static File getCanonicalFile(File file) throws IOException {
    return new File(
        Overrides.hasOverride(file, "getCanonicalPath()Ljava/lang/String;")
            ? file.getCanonicalPath()
            : getCanonicalPath(file));
  }

  @Replaces(File.class)
  public static File @Nullable [] listFiles(File directory, @Nullable FileFilter filter) {
    try (Stream<Path> children = Files.list(PathCalls.resolveFile(directory))) {
      return children
          .map(PathCalls::toFile)
          .filter(child -> filter == null || filter.accept(child))
          .toArray(File[]::new);
    } catch (IOException exception) {
      recordDiscardedException(exception);
      return null;
    }
  }

  @Replaces(File.class)
  public static File @Nullable [] listFiles(File directory, @Nullable FilenameFilter filter) {
    return listFiles(
        directory, child -> filter == null || filter.accept(directory, child.getName()));
  }

  @Replaces(File.class)
  public static File @Nullable [] listFiles(File directory) {
    return listFiles(directory, child -> true);
  }

  @Replaces(File.class)
  public static String @Nullable [] list(File directory, @Nullable FilenameFilter filter) {
    File[] children = listFiles(directory, filter);
    return children == null
        ? null
        : Arrays.stream(children).map(File::getName).toArray(String[]::new);
  }

  @Replaces(File.class)
  public static String @Nullable [] list(File directory) {
    return list(directory, null);
  }

  static boolean tryCall(File file, PathFunction<Path> call) {
    return applyOrDefault(file, path -> call.apply(path) != null, false);
  }

  private static <T> T applyOrDefault(File file, PathFunction<T> call, T failureResult) {
    try {
      return call.apply(PathCalls.resolveFile(file));
    } catch (IOException exception) {
      recordDiscardedException(exception);
      return failureResult;
    }
  }

  private static void recordDiscardedException(IOException exception) {
    if (PathCalls.getDefault() instanceof DiskFileSystem disk) {
      disk.recordDiscardedException(exception);
    }
  }
}
