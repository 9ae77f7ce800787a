package io.crashpoint.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.PagePool;
import io.crashpoint.disk.device.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A disk that records its calls, with shell-like helpers. */
final class TestDisk {
  final List<StorageCall> calls = new ArrayList<>();
  final SimulatedDisk disk;
  CallInterceptor interceptor = CallInterceptor.NONE;

  TestDisk() {
    this(DiskImage.EMPTY);
  }

  TestDisk(DiskImage image) {
    this(image, new PagePool(0));
  }

  TestDisk(DiskImage image, PagePool pool) {
    CallInterceptor recorder =
        call -> {
          calls.add(call);
          return interceptor.beforeCall(call);
        };
    disk = new SimulatedDisk(image, recorder, pool);
  }

  Path getPath(String name) {
    return disk.getRoot().resolve(name);
  }

  /** Runs commands such as {@code "append log abc; fsync log"}; {@code a*3} stands for "aaa". */
  TestDisk runScript(String script) throws IOException {
    for (String command : script.split(";")) {
      String[] words = command.strip().split(" ");
      Path path = getPath(words[1]);
      switch (words[0]) {
        case "mkdir" -> Files.createDirectory(path);
        case "link" -> Files.createLink(getPath(words[2]), path);
        case "unlink" -> Files.delete(path);
        case "rename" -> Files.move(path, getPath(words[2]), StandardCopyOption.ATOMIC_MOVE);
        case "fsync", "fdatasync" -> {
          try (FileChannel channel = FileChannel.open(path)) {
            channel.force(words[0].equals("fsync"));
          }
        }
        default -> modifyFile(path, words);
      }
    }
    return this;
  }

  private static void modifyFile(Path path, String[] words) throws IOException {
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
      switch (words[0]) {
        case "append" -> channel.write(encodeText(words[2]), channel.size());
        case "write" -> channel.write(encodeText(words[3]), Long.parseLong(words[2]));
        case "truncate" -> channel.truncate(Long.parseLong(words[2]));
        case "extend" -> ((DiskChannel) channel).extendTo(Long.parseLong(words[2]));
        default -> throw new IllegalArgumentException("Unknown command " + words[0]);
      }
    }
  }

  static ByteBuffer encodeText(String text) {
    String[] parts = text.split("\\*");
    String expanded = parts.length == 1 ? text : parts[0].repeat(Integer.parseInt(parts[1]));
    return ByteBuffer.wrap(expanded.getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Returns a disk on which the result of {@code script} is durable. */
  static TestDisk createDurable(String script) throws IOException {
    return new TestDisk(new TestDisk().runScript(script).createImage(DiskModel.LINUX, Loss.NONE));
  }

  DiskImage createImage(DiskModel model, Loss loss) {
    return disk.captureState().createImage(model, loss);
  }

  List<String> listMutations() {
    return calls.stream()
        .filter(call -> call.kind().isMutation())
        .map(call -> call.kind() + " " + call.path())
        .toList();
  }

  /** Returns the listed losses, every kind with small and extreme parameters, and random ones. */
  List<Loss> listManyLosses(DiskModel model, int randomCount) {
    List<Loss> losses = new ArrayList<>(disk.captureState().listLosses(model));
    for (LossKind kind : LossKind.values()) {
      for (int parameter : new int[] {0, 1, 2, 3, Integer.MIN_VALUE, Integer.MAX_VALUE}) {
        losses.add(new Loss(kind, parameter));
      }
    }
    IntStream.range(0, randomCount).mapToObj(Loss::createRandom).forEach(losses::add);
    return losses;
  }

  /** Returns the distinct results of {@code losses}, each as {@link #describeImage} gives it. */
  Set<String> collectOutcomes(DiskModel model, List<Loss> losses) throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (Loss loss : losses) {
      outcomes.add(describeImage(createImage(model, loss)));
    }
    return outcomes;
  }

  Set<String> collectListedOutcomes(DiskModel model) throws IOException {
    return collectOutcomes(model, disk.captureState().listLosses(model));
  }

  Set<String> collectAllOutcomes(DiskModel model) throws IOException {
    return collectOutcomes(model, listManyLosses(model, 300));
  }

  /** Returns text such as {@code "a=x*600+0*12 b="}, where 0 stands for a zero byte. */
  static String describeImage(DiskImage image) throws IOException {
    List<String> files = new ArrayList<>();
    for (Map.Entry<String, String> file : readFiles(image).entrySet()) {
      String runs =
          Pattern.compile("(?s)(.)\\1{3,}+")
              .matcher(file.getValue().replace('\0', '0'))
              .replaceAll(run -> "$1*" + run.group().length() + "+");
      files.add(file.getKey() + "=" + runs.replaceAll("\\+$", ""));
    }
    return String.join(" ", files);
  }

  static Map<String, String> readFiles(DiskImage image) throws IOException {
    return readFiles(new TestDisk(image).disk.getRoot());
  }

  static Map<String, String> readFiles(Path root) throws IOException {
    Map<String, String> files = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(
            root.relativize(path).toString(), Files.readString(path, StandardCharsets.ISO_8859_1));
      }
    }
    return files;
  }
}
