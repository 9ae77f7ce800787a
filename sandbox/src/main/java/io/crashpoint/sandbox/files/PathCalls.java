package io.crashpoint.sandbox.files;

import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.RunState;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.target.NodeEnvironment;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.attribute.FileAttribute;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces the calls that reach the default file system through {@code java.nio.file}. */
public final class PathCalls {
  private PathCalls() {}

  @Replaces(FileSystems.class)
  public static FileSystem getDefault() {
    NodeEnvironment environment = Sandbox.getCurrent().getEnvironment();
    return environment == null
        ? FileSystems.getDefault()
        : environment.getDataDirectory().getFileSystem();
  }

  @Replaces(Paths.class)
  public static Path get(String first, String... more) {
    return getDefault().getPath(first, more);
  }

  @Replaces(Path.class)
  public static Path of(String first, String... more) {
    return get(first, more);
  }

  @Replaces(Path.class)
  public static File toFile(Path path) {
    return new File(path.toString());
  }

  @Replaces(Files.class)
  public static Path createTempFile(
      Path directory,
      @Nullable String prefix,
      @Nullable String suffix,
      FileAttribute<?>... attributes)
      throws IOException {
    return Files.createFile(
        createUnusedPath(directory, prefix, Objects.requireNonNullElse(suffix, ".tmp")),
        attributes);
  }

  @Replaces(Files.class)
  public static Path createTempDirectory(
      Path directory, @Nullable String prefix, FileAttribute<?>... attributes) throws IOException {
    return Files.createDirectory(createUnusedPath(directory, prefix, ""), attributes);
  }

  /** Returns the path of {@code file}, which must be in or above the node's data directory. */
  static Path resolveFile(File file) {
    Path path = get(file.getPath());
    NodeEnvironment environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null) {
      Path dataDirectory = environment.getDataDirectory();
      if (!path.startsWith(dataDirectory) && !dataDirectory.startsWith(path)) {
        Escapes.reportEscape("access to " + file + ", outside the data directory");
      }
    }
    return path;
  }

  /** Opens {@code file}, and fails as the constructors of {@code java.io} do. */
  static FileChannel openChannel(File file, OpenOption... options) throws FileNotFoundException {
    try {
      return FileChannel.open(resolveFile(file), options);
    } catch (IOException exception) {
      FileNotFoundException failure = new FileNotFoundException(exception.toString());
      failure.initCause(exception);
      throw failure;
    }
  }

  private static Path createUnusedPath(Path directory, @Nullable String prefix, String suffix) {
    RunState state = Sandbox.getCurrent().getRunState();
    Path path;
    do {
      path =
          directory.resolve(
              Objects.requireNonNullElse(prefix, "") + state.nextTemporaryNumber() + suffix);
    } while (Files.exists(path));
    return path;
  }
}
