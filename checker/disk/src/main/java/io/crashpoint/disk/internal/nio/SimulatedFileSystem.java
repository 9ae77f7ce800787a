package io.crashpoint.disk.internal.nio;

import io.crashpoint.disk.DiskFileSystem;
import io.crashpoint.disk.MappedBuffers;
import io.crashpoint.disk.internal.live.DirectoryCalls;
import io.crashpoint.disk.internal.live.Volume;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The {@code FileSystem} of one volume, or of whichever volume is current. Its root is "/", which
 * is also the working directory.
 */
public final class SimulatedFileSystem extends FileSystem implements DiskFileSystem {
  /** {@code Files.move} is atomic only within one provider, so all file systems share this one. */
  private static final SimulatedProvider PROVIDER = new SimulatedProvider();

  static final Set<String> ATTRIBUTE_VIEWS =
      Collections.unmodifiableSet(new TreeSet<>(List.of("basic", "posix")));

  private final Supplier<DirectoryCalls> calls;
  private final boolean isForwarding;

  public SimulatedFileSystem(Volume volume) {
    DirectoryCalls volumeCalls = new DirectoryCalls(volume);
    calls = () -> volumeCalls;
    isForwarding = false;
  }

  public SimulatedFileSystem(Supplier<Path> currentRoot) {
    calls = () -> SimulatedPath.castPath(currentRoot.get()).getFileSystem().getCalls();
    isForwarding = true;
  }

  DirectoryCalls getCalls() {
    return calls.get();
  }

  /** Returns whether equal names mean the same file here and in {@code other}. */
  boolean sharesNamesWith(SimulatedFileSystem other) {
    return other == this || isForwarding || other.isForwarding;
  }

  @Override
  public MappedBuffers getMappedBuffers() {
    return getCalls().getMappedBuffers();
  }

  @Override
  public boolean hasEntry(Path path) {
    return getCalls().hasEntry(SimulatedPath.castPath(path));
  }

  @Override
  public boolean createWithParent(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.getParent();
    Path grandparent = parent == null ? null : parent.getParent();
    if (parent == null
        || grandparent == null
        || hasEntry(parent)
        || !getCalls().hasDirectory(SimulatedPath.castPath(grandparent))
        || directory.toString().contains("/.")) {
      return false;
    }
    getCalls().admitStat(getCalls().resolvePath(SimulatedPath.castPath(parent)));
    PROVIDER.checkAccess(grandparent);
    PROVIDER.createDirectory(parent, attributes);
    PROVIDER.createDirectory(directory, attributes);
    return true;
  }

  @Override
  public void recordDiscardedException(IOException exception) {
    getCalls().getGate().recordDiscardedException(exception);
  }

  @Override
  public SimulatedProvider provider() {
    return PROVIDER;
  }

  @Override
  public Path getPath(String first, String... more) {
    String text = first;
    for (String name : more) {
      text = text.isEmpty() ? name : text + "/" + name;
    }
    return SimulatedPath.parsePath(this, text);
  }

  @Override
  public PathMatcher getPathMatcher(String syntaxAndPattern) {
    PathMatcher matcher = FileSystems.getDefault().getPathMatcher(syntaxAndPattern);
    return path -> matcher.matches(Path.of(path.toString()));
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public String getSeparator() {
    return "/";
  }

  @Override
  public Iterable<Path> getRootDirectories() {
    return List.of(getPath("/"));
  }

  @Override
  public Set<String> supportedFileAttributeViews() {
    return ATTRIBUTE_VIEWS;
  }

  @Override
  public void close() {
    throw Unsupported.createException("FileSystem.close");
  }

  @Override
  public Iterable<FileStore> getFileStores() {
    return List.of(new SimulatedFileStore(getCalls()));
  }

  @Override
  public UserPrincipalLookupService getUserPrincipalLookupService() {
    throw Unsupported.createException("FileSystem.getUserPrincipalLookupService");
  }

  @Override
  public WatchService newWatchService() {
    throw Unsupported.createException("FileSystem.newWatchService");
  }
}
