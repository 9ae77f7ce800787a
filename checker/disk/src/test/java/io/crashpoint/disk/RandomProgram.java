package io.crashpoint.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Seeded {@code java.nio.file} calls on a few colliding names, valid or not, under any root. */
final class RandomProgram implements AutoCloseable {
  private static final List<String> NAMES =
      List.of("a", "a", "b", "b", "c", "d", "d/a", "d/b", "d/e", "d/e/a", "e", "e/a", "d/../a");
  private static final List<String> DIRECTORY_NAMES = List.of("d", "d", "e", "d/e");

  private final Path root;
  private final Random random;
  private final List<FileChannel> channels = new ArrayList<>();

  RandomProgram(Path root, long seed) {
    this.root = root;
    random = new Random(seed);
  }

  /** Makes one call, and returns it with its result or its exception. */
  String runStep() {
    int choice = random.nextInt(channels.isEmpty() ? 17 : 38);
    try {
      Object result = choice < 17 ? callFiles(choice) : callChannel(choice - 17);
      return choice + ": " + result;
    } catch (IOException e) {
      return choice
          + ": "
          + e.toString().replace(root.resolve("x").toString().replaceFirst("x$", ""), "/");
    } catch (UncheckedIOException | IllegalArgumentException | IllegalStateException e) {
      return choice + ": " + e.getClass().getSimpleName();
    }
  }

  private <T> T chooseFrom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private Path choosePath(boolean allowsFileAsParent) {
    Path path = root.resolve(chooseFrom(NAMES));
    for (Path parent = path.getParent();
        !allowsFileAsParent && !parent.equals(root);
        parent = parent.getParent()) {
      if (Files.isRegularFile(parent)) {
        return parent;
      }
    }
    return path;
  }

  private int chooseLength() {
    return random.nextInt(random.nextInt(12) == 0 ? 150_000 : chooseFrom(List.of(8, 700, 5000)));
  }

  private byte[] createBytes() {
    byte[] bytes = new byte[chooseLength()];
    random.nextBytes(bytes);
    return bytes;
  }

  private Object callFiles(int choice) throws IOException {
    // Calls that begin with a stat report ENOTDIR differently on JDK 17 and JDK 25.
    boolean allowsFileAsParent =
        choice <= 4 || choice == 6 || choice == 9 || choice == 11 || choice == 14;
    Path path = choosePath(allowsFileAsParent);
    Path other = choosePath(allowsFileAsParent);
    Path directory = root.resolve(chooseFrom(DIRECTORY_NAMES));
    CopyOption[] replace = {StandardCopyOption.REPLACE_EXISTING};
    CopyOption[] options = random.nextBoolean() ? replace : new CopyOption[0];
    return switch (choice) {
      case 0, 1 -> openChannel(path);
      case 2 -> Files.createDirectory(directory).equals(directory);
      case 3 -> Files.write(path, createBytes()).equals(path);
      case 4 -> Files.write(path, createBytes(), CREATE, APPEND).equals(path);
      case 5 -> Files.deleteIfExists(path);
      case 6 -> Files.move(path, other, StandardCopyOption.ATOMIC_MOVE).equals(other);
      case 7 -> Files.move(path, other, options).equals(other);
      case 8 -> Files.copy(path, other, options).equals(other);
      case 9 -> Arrays.hashCode(Files.readAllBytes(path));
      case 10 -> Files.isDirectory(path) ? "directory" : Files.size(path);
      case 11 -> listNames(random.nextBoolean() ? path : root);
      case 12 -> Files.exists(path) && Files.exists(other) && Files.isSameFile(path, other);
      case 13 -> readStream(path);
      case 14 -> Files.createLink(path, other).equals(path);
      case 15 -> Files.isDirectory(path) ? 0 : Files.getAttribute(path, "unix:nlink");
      default -> {
        try (FileChannel channel = FileChannel.open(random.nextBoolean() ? directory : root)) {
          channel.force(true);
        }
        yield "synced";
      }
    };
  }

  private Object openChannel(Path path) throws IOException {
    Set<OpenOption> options = new HashSet<>(List.of(READ, WRITE, CREATE));
    if (random.nextBoolean()) {
      options.clear();
      if (!Files.isDirectory(path) && random.nextInt(8) == 0) {
        options.add(StandardOpenOption.DELETE_ON_CLOSE);
      }
      for (OpenOption option :
          List.of(READ, WRITE, CREATE, CREATE_NEW, APPEND, TRUNCATE_EXISTING)) {
        if (random.nextInt(3) == 0) {
          options.add(option);
        }
      }
    }
    FileChannel channel = FileChannel.open(path, options);
    if (Files.isDirectory(path)) {
      channel.close();
      return "directory";
    }
    channels.add(channel);
    return channel.position();
  }

  private static Object listNames(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  private Object readStream(Path path) throws IOException {
    if (!Files.isRegularFile(path)) {
      return "not a file";
    }
    try (InputStream input = Files.newInputStream(path)) {
      return List.of(
          input.read(),
          input.skip(chooseLength()),
          input.available(),
          Arrays.hashCode(input.readNBytes(chooseLength())),
          input.transferTo(OutputStream.nullOutputStream()));
    }
  }

  private Object callChannel(int choice) throws IOException {
    FileChannel channel = chooseFrom(channels);
    ByteBuffer source = ByteBuffer.wrap(createBytes());
    ByteBuffer[] targets = {
      ByteBuffer.allocate(1 + chooseLength()), ByteBuffer.allocateDirect(chooseLength())
    };
    long offset = chooseLength();
    Object result =
        switch (choice) {
          case 0, 1, 2, 3 -> channel.write(source);
          case 4, 5 -> channel.write(source, offset);
          case 6 -> channel.write(new ByteBuffer[] {source, ByteBuffer.wrap(createBytes())});
          case 7 -> channel.read(targets[0]);
          case 8, 9 -> channel.read(targets[0], offset);
          case 10 -> channel.read(targets);
          case 11 -> channel.position(offset).position();
          case 12 -> channel.truncate(offset).size();
          case 13, 14, 15 -> {
            channel.force(random.nextBoolean());
            yield channel.size();
          }
          case 16 -> transferToStream(channel, offset);
          case 17 -> transferFromStream(channel, source.array(), offset);
          case 18 -> lockRange(channel, offset);
          case 19 -> channel.position();
          default -> closeChannel(channel);
        };
    return List.of(
        result, source.position(), targets[0].flip().hashCode(), targets[1].flip().hashCode());
  }

  private Object transferToStream(FileChannel channel, long offset) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    long count = channel.transferTo(offset, chooseLength(), Channels.newChannel(output));
    return List.of(count, Arrays.hashCode(output.toByteArray()));
  }

  private Object transferFromStream(FileChannel channel, byte[] bytes, long offset)
      throws IOException {
    // Beyond the end, JDK 17 transfers nothing and JDK 25 extends the file.
    return channel.transferFrom(
        Channels.newChannel(new ByteArrayInputStream(bytes)),
        Math.min(offset, channel.size()),
        chooseLength());
  }

  private Object lockRange(FileChannel channel, long offset) throws IOException {
    FileLock lock = channel.tryLock(offset, 1 + chooseLength(), random.nextBoolean());
    if (random.nextBoolean()) {
      lock.release();
    }
    return lock.isValid();
  }

  private Object closeChannel(FileChannel channel) throws IOException {
    channel.close();
    return random.nextInt(4) == 0 || channels.remove(channel);
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : channels) {
      channel.close();
    }
  }
}
