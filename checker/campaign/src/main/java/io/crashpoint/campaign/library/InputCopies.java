package io.crashpoint.campaign.library;

import io.crashpoint.sandbox.TargetBundle;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Private copies of the files that a campaign reads after its start, so that a rebuild does not
 * change what it checks or saves. A copy has the absolute path of its original below one temporary
 * directory, which keeps the file names and the layout of a target.
 */
public final class InputCopies implements AutoCloseable {
  private final Path directory;
  private volatile boolean retained;

  /** Takes over {@code directory}, and deletes it at {@link #close} or when the JVM exits. */
  public InputCopies(Path directory) {
    this.directory = directory.toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public Path getDirectory() {
    return directory;
  }

  /** Copies the jars of {@code bundle}, and the jars beside them that a campaign reads. */
  public TargetBundle copyBundle(TargetBundle bundle) {
    // This refuses an unusable jar under the path that the user gave.
    var unused = bundle.computeBuildId();
    bundle.listInstalledJars().forEach(this::copyFile);
    bundle.libraryJars().forEach(jar -> copyFile(TargetBundle.locateSources(jar)));
    return bundle.mapJars(this::copyFile);
  }

  /** Returns the copy of {@code file}, which exists only if {@code file} does. */
  public Path copyFile(Path file) {
    Path copy = locateCopy(file);
    try {
      if (Files.isRegularFile(file) && !Files.exists(copy)) {
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return copy;
  }

  public Path locateCopy(Path original) {
    Path absolute = original.toAbsolutePath().normalize();
    return directory.resolve(Objects.requireNonNull(absolute.getRoot()).relativize(absolute));
  }

  /** Returns the paths that {@link #copyBundle} replaced in {@code copy}. */
  private List<Path> listOriginals(TargetBundle copy) {
    Path root = Objects.requireNonNull(directory.getRoot());
    return copy.listAllJars().stream().map(jar -> root.resolve(directory.relativize(jar))).toList();
  }

  /**
   * Returns whether a jar was changed or deleted since {@link #copyBundle} returned {@code copy}.
   */
  public boolean hasChangedOriginal(TargetBundle copy) throws IOException {
    for (Path jar : listOriginals(copy)) {
      if (!Files.isReadable(jar) || Files.mismatch(jar, locateCopy(jar)) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Leaves the directory to another JVM. */
  public void retainDirectory() {
    retained = true;
  }

  @Override
  public synchronized void close() {
    if (retained || !Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      // A file that stays, such as an open one on NFS, must not change the verdict.
      paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
