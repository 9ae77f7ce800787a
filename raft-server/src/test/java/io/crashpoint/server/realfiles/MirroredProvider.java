package io.crashpoint.server.realfiles;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.spi.FileSystemProvider;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Makes each call on the simulated disk, which names the crash point, and then on a real directory.
 * The library sees the real results.
 */
final class MirroredProvider extends FileSystemProvider {
  private final Path simulatedRoot;
  private final Path realRoot;
  private final FileSystem fileSystem = new MirroredFileSystem(this);

  MirroredProvider(Path simulatedRoot, Path realRoot) {
    this.simulatedRoot = simulatedRoot;
    this.realRoot = realRoot;
  }

  interface PathCall<T> {
    T call(UnaryOperator<Path> mapping) throws IOException;
  }

  Path wrapPath(Path simulatedPath) {
    return Delegates.createProxy(
        Path.class,
        simulatedPath,
        (name, arguments, delegateCall) -> {
          if (name.equals("getFileSystem")) {
            return fileSystem;
          }
          if (arguments != null && arguments[0] instanceof Path other) {
            arguments[0] = toSimulatedPath(other);
          }
          Object result = delegateCall.call();
          return result instanceof Path path ? wrapPath(path) : result;
        });
  }

  private Path toSimulatedPath(Path path) {
    return simulatedRoot.getFileSystem().getPath(path.toString());
  }

  private Path toRealPath(Path path) {
    return realRoot.resolve(simulatedRoot.relativize(toSimulatedPath(path)).toString());
  }

  private <T> T callBoth(PathCall<T> call) throws IOException {
    try {
      call.call(this::toSimulatedPath);
    } catch (IOException exception) {
      assertThatThrownBy(() -> call.call(this::toRealPath)).hasSameClassAs(exception);
      throw exception;
    }
    return call.call(this::toRealPath);
  }

  @Override
  public FileChannel newFileChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return new MirroredChannel(
        FileChannel.open(toSimulatedPath(path), options),
        FileChannel.open(toRealPath(path), options));
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return newFileChannel(path, options);
  }

  @Override
  public DirectoryStream<Path> newDirectoryStream(
      Path directory, DirectoryStream.Filter<? super Path> filter) throws IOException {
    try (Stream<Path> entries = Files.list(toRealPath(directory))) {
      List<Path> paths =
          entries.map(entry -> directory.resolve(entry.getFileName().toString())).toList();
      return new DirectoryStream<>() {
        @Override
        public Iterator<Path> iterator() {
          return paths.iterator();
        }

        @Override
        public void close() {}
      };
    }
  }

  @Override
  public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
    callBoth(mapping -> Files.createDirectory(mapping.apply(path)));
  }

  @Override
  public void delete(Path path) throws IOException {
    callBoth(
        mapping -> {
          Files.delete(mapping.apply(path));
          return null;
        });
  }

  @Override
  public void move(Path source, Path target, CopyOption... options) throws IOException {
    callBoth(mapping -> Files.move(mapping.apply(source), mapping.apply(target), options));
  }

  @Override
  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    readAttributes(path, BasicFileAttributes.class);
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    return callBoth(mapping -> Files.readAttributes(mapping.apply(path), type, options));
  }

  @Override
  public String getScheme() {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem getFileSystem(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Path getPath(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void copy(Path source, Path target, CopyOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isSameFile(Path path, Path other) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isHidden(Path path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileStore getFileStore(Path path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <V extends FileAttributeView> V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Map<String, Object> readAttributes(Path path, String names, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setAttribute(Path path, String name, Object value, LinkOption... options) {
    throw new UnsupportedOperationException();
  }
}
