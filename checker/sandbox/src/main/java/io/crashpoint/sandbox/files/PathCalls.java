package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DiskChannel;
import io.crashpoint.disk.DiskFileSystem;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.RunState;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxedProcess;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces the calls that reach the default file system through {@code java.nio.file}. */
public final class PathCalls {
  /** A path made outside a task, as for a static field, serves whichever node uses it. */
  private static final FileSystem FORWARDING_FILE_SYSTEM =
      SimulatedDisk.createForwardingFileSystem(PathCalls::getCurrentDirectory);

  private PathCalls() {}

  /** Outside a task there is no node, so the disk is empty and cannot be changed. */
  private static Path getCurrentDirectory() {
    SandboxedProcess environment = Sandbox.getCurrent().getEnvironment();
    return environment == null
        ? new SimulatedDisk(DiskImage.EMPTY, PathCalls::refuseMutation).getRoot()
        : environment.getDataDirectory();
  }

  private static @Nullable IoFault refuseMutation(StorageCall call) {
    if (call.kind().isMutation()) {
      throw Escapes.blockEscape(
          "change to the file "
              + call.path()
              + " outside a node's task, as in a static initializer; move it to formatNode or startNode");
    }
    return null;
  }

  @Replaces(FileSystems.class)
  public static FileSystem getDefault() {
    SandboxedProcess environment = Sandbox.getCurrent().getEnvironment();
    return environment == null
        ? FORWARDING_FILE_SYSTEM
        : environment.getDataDirectory().getFileSystem();
  }

  /** Lets the node's other threads run; returns false if the caller belongs to no node. */
  public static boolean yieldCaller() {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.yieldProcessor();
    }
    return scheduler != null;
  }

  public static boolean isCallerInterrupted() {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    return scheduler == null
        ? Thread.currentThread().isInterrupted() && Sandbox.isTargetRunning()
        : scheduler.getCurrentThread().isInterrupted();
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
    FileSystem fileSystem = path.getFileSystem();
    if (fileSystem instanceof DiskFileSystem
        && !fileSystem.equals(FORWARDING_FILE_SYSTEM)
        && !fileSystem.equals(getDefault())) {
      // The caller may need only the name, so this matters only if a storage call uses it.
      Sandbox.getCurrent()
          .getRunState()
          .recordForeignFile(path.toAbsolutePath().normalize().toString());
    }
    return new File(path.toString());
  }

  /** Makes the JDK's storage calls, without its internal exception for an existing directory. */
  @Replaces(Files.class)
  public static Path createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    if (!(directory.getFileSystem() instanceof DiskFileSystem disk)) {
      return Files.createDirectories(directory, attributes);
    } else if (!disk.hasEntry(directory)) {
      return disk.createWithParent(directory, attributes)
          ? directory
          : Files.createDirectories(directory, attributes);
    } else if (!Files.isDirectory(directory)) {
      throw new FileAlreadyExistsException(directory.toString());
    }
    return directory;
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
        applyDefaultPermissions(attributes, "rw-------"));
  }

  @Replaces(Files.class)
  public static Path createTempDirectory(
      Path directory, @Nullable String prefix, FileAttribute<?>... attributes) throws IOException {
    return Files.createDirectory(
        createUnusedPath(directory, prefix, ""), applyDefaultPermissions(attributes, "rwx------"));
  }

  private static FileAttribute<?>[] applyDefaultPermissions(
      FileAttribute<?>[] attributes, String permissions) {
    return attributes.length > 0
        ? attributes
        : new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
        };
  }

  /** Returns the path of {@code file}, or throws if the JDK finds no file under such a name. */
  static Path resolveFile(File file) throws NoSuchFileException {
    if (file.getPath().isEmpty() || file.getPath().indexOf(0) >= 0) {
      throw new NoSuchFileException(file.getPath());
    }
    return get(file.getPath());
  }

  /** Opens {@code file}, and fails as the constructors of {@code java.io} do. */
  static FileChannel openChannel(File file, OpenOption... options) throws FileNotFoundException {
    try {
      FileChannel channel = FileChannel.open(resolveFile(file), options);
      if (((DiskChannel) channel).isDirectory()) {
        channel.close();
        throw new FileSystemException(file.getPath(), null, "Is a directory");
      }
      return channel;
    } catch (IOException exception) {
      FileNotFoundException failure =
          new FileNotFoundException(file + " (" + getReason(exception) + ")");
      failure.initCause(exception);
      throw failure;
    }
  }

  /** Returns the text of the error number behind {@code exception}. */
  static String getReason(IOException exception) {
    if (exception instanceof FileSystemException failure && failure.getReason() != null) {
      return failure.getReason();
    }
    return exception instanceof NoSuchFileException
        ? "No such file or directory"
        : exception.toString();
  }

  static Path createUnusedPath(Path directory, @Nullable String prefix, String suffix) {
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
