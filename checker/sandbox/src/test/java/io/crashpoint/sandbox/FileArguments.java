package io.crashpoint.sandbox;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Array;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Creates a valid argument of each type for one method of the file API. */
final class FileArguments implements AutoCloseable {
  private final Path file;
  private final String methodName;
  private final Deque<Path> paths = new ArrayDeque<>();
  private final List<Closeable> handles = new ArrayList<>();

  FileArguments(Path directory, String methodName) throws IOException {
    this.methodName = methodName;
    file = Files.writeString(directory.resolve("file"), "content");
    if (methodName.matches("createTemp.*|list|walk.*|find|newDirectoryStream")) {
      paths.add(directory);
    } else if (methodName.startsWith("create")) {
      paths.add(directory.resolve("created"));
    }
    paths.addAll(List.of(file, directory.resolve("second"), directory.resolve("third")));
  }

  Object[] createArguments(Class<?>[] types) throws Exception {
    Object[] arguments = new Object[types.length];
    for (int index = 0; index < types.length; index++) {
      arguments[index] = createArgument(types[index]);
      if (arguments[index] instanceof Closeable handle && !(handle instanceof FileSystem)) {
        handles.add(handle);
      }
    }
    return arguments;
  }

  private Object createArgument(Class<?> type) throws Exception {
    if (type.isArray()) {
      return Array.newInstance(type.getComponentType(), 0);
    }
    return switch (type.getSimpleName()) {
      case "Path" -> paths.remove();
      case "FileSystem" -> file.getFileSystem();
      case "FileSystemProvider" -> file.getFileSystem().provider();
      case "FileStore" -> Files.getFileStore(file);
      case "PathMatcher" -> file.getFileSystem().getPathMatcher("glob:**");
      case "DirectoryStream" ->
          file.getFileSystem().provider().newDirectoryStream(file.getParent(), path -> true);
      case "FileChannel", "ReadableByteChannel", "WritableByteChannel" ->
          FileChannel.open(file, READ, WRITE);
      case "AsynchronousFileChannel" -> AsynchronousFileChannel.open(file, READ, WRITE);
      case "UserPrincipal" -> Files.getOwner(file);
      case "Arena" -> type.getMethod("ofAuto").invoke(null);
      case "CompletionHandler", "BiPredicate", "Filter" ->
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {type},
              (proxy, method, arguments) -> true);
      default -> createValue(type);
    };
  }

  private Object createValue(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "int" -> 0;
      case "long" -> 2L;
      case "boolean" -> false;
      case "String", "CharSequence" ->
          Map.of("setAttribute", "lastModifiedTime", "getPathMatcher", "glob:*")
              .getOrDefault(methodName, "size");
      case "Object", "FileTime" -> FileTime.fromMillis(1000);
      case "Class" ->
          methodName.endsWith("View") ? BasicFileAttributeView.class : BasicFileAttributes.class;
      case "Set" -> Set.of();
      case "Map" -> Map.of();
      case "Iterable" -> List.of("line");
      case "URI" -> URI.create("file:///");
      case "Charset" -> StandardCharsets.UTF_8;
      case "ByteBuffer" -> ByteBuffer.allocate(3);
      case "MapMode" -> FileChannel.MapMode.READ_WRITE;
      case "InputStream" -> InputStream.nullInputStream();
      case "OutputStream" -> OutputStream.nullOutputStream();
      case "FileVisitor" -> new SimpleFileVisitor<Path>() {};
      case "ClassLoader", "ExecutorService", "WatchService" -> null;
      default -> throw new AssertionError("No argument of " + type + " for " + methodName);
    };
  }

  @Override
  public void close() throws IOException {
    for (Closeable handle : handles) {
      handle.close();
    }
  }
}
