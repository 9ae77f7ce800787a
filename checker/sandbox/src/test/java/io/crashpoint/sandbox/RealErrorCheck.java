package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.sandbox.fixture.FailingFileLibrary;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Simulated errors equal those of the real JDK: on a full ext4 file system, and with errors that
 * strace injects. {@code .ci/file-calls} mounts that file system and runs this class.
 */
class RealErrorCheck {
  private static final int FREE_BYTES = 65_536;

  private final Path mount =
      Path.of(
          Objects.requireNonNull(
              System.getenv("SMALL_FILE_SYSTEM"),
              "SMALL_FILE_SYSTEM is not set; run .ci/file-calls"));
  @TempDir Path home;
  private boolean isPrepared;

  @AfterEach
  void deleteFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(mount)) {
      for (Path path : paths.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private static List<String> listNames(String pattern) {
    return FailingFileLibrary.listCallNames().stream()
        .filter(name -> name.matches(pattern))
        .toList();
  }

  private static Path createFiles(Path directory) throws IOException {
    Files.createDirectory(directory);
    for (String name : List.of("file", "other")) {
      Files.writeString(
          directory.resolve(name),
          "x".repeat(FailingFileLibrary.FILE_BYTES),
          StandardOpenOption.CREATE,
          StandardOpenOption.SYNC);
    }
    return directory;
  }

  private void fillFileSystem(int freeBytes) throws IOException {
    try (FileChannel filler =
        FileChannel.open(
            mount.resolve("filler"), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      // A sync releases the blocks that delayed allocation has reserved.
      for (int pass = 0; pass < 2; pass++) {
        assertThatThrownBy(
                () -> {
                  while (filler.size() < 64 << 20) {
                    filler.write(ByteBuffer.allocate(4096));
                  }
                })
            .hasMessage("No space left on device");
        filler.force(true);
      }
      filler.truncate(filler.size() - freeBytes).force(true);
    }
  }

  private void compareResults(
      List<String> names, List<String> expected, CallInterceptor interceptor) throws Throwable {
    List<String> actual = new ArrayList<>();
    Sandbox sandbox = Sandbox.getCurrent();
    try (LoadedTarget target = LoadedTarget.load(FixtureBundle.createBundle(home))) {
      for (String name : names) {
        isPrepared = false;
        SimulatedDisk disk =
            new SimulatedDisk(
                DiskImage.EMPTY, call -> isPrepared ? interceptor.beforeCall(call) : null);
        disk.setCapacity(() -> FREE_BYTES);
        Path directory = createFiles(disk.getRoot().resolve(name));
        isPrepared = true;
        sandbox.enterTask(FixtureBundle.createEnvironment(disk.getRoot(), 1));
        actual.add(
            (String)
                FixtureBundle.callMethod(target, "FailingFileLibrary.runCall", directory, name));
        sandbox.exitTask();
      }
    }
    assertThat(actual)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            expected.stream().map(RealErrorCheck::convertToJava17).toList());
  }

  /** Where releases differ, the simulation follows Java 17. */
  private static String convertToJava17(String result) {
    return result
        .replaceFirst("position( of the bytebuffer.*): alignment offset = \\d+", "location$1")
        .replace(
            "copy: java.io.IOException",
            "copy: java.nio.file.FileSystemException: DIRECTORY/file -> DIRECTORY/absent");
  }

  @Test
  void callsWithoutErrorsMatch() throws Throwable {
    List<String> names = FailingFileLibrary.listCallNames();
    List<String> expected = new ArrayList<>();
    for (String name : names) {
      expected.add(FailingFileLibrary.runCall(createFiles(mount.resolve(name)), name));
    }
    compareResults(names, expected, CallInterceptor.NONE);
  }

  @Test
  void callsOnAFullFileSystemMatch() throws Throwable {
    List<String> names = listNames("(?!CAPACITY).*");
    for (String name : names) {
      createFiles(mount.resolve(name));
    }
    List<String> expected = new ArrayList<>();
    for (String name : names) {
      fillFileSystem(0);
      expected.add(FailingFileLibrary.runCall(mount.resolve(name), name));
    }
    // The file system still has inodes, and room in its directory blocks.
    compareResults(
        names,
        expected,
        call ->
            call.kind() == CallKind.WRITE || call.kind() == CallKind.CREATE_DIRECTORY
                ? IoFault.ENOSPC
                : null);
  }

  @Test
  void writeBeyondTheCapacityMatches() throws Throwable {
    String name = "CAPACITY.append";
    Path directory = createFiles(mount.resolve(name));
    fillFileSystem(FREE_BYTES);
    compareResults(
        List.of(name),
        List.of(FailingFileLibrary.runCall(directory, name)),
        call -> IoFault.DISK_FULL);
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE, ENOSPC, openat",
    "OPEN, EMFILE, openat",
    "LIST, EIO, openat",
    "CREATE_DIRECTORY, EIO, mkdir(at)?",
    "RENAME, ENOSPC, rename(at2?)?",
    "LINK, EIO, link(at)?",
    "DELETE, EIO, unlink(at)?",
    "READ, EIO, p?read(v|64)?",
    "WRITE, EIO, p?write(v|64)?|sendfile|copy_file_range",
    "TRUNCATE, EIO, ftruncate",
    "SYNC, ENOSPC, fsync",
    "SYNC_DIRECTORY, EIO, fsync",
    "DATA_SYNC, EIO, fdatasync|msync"
  })
  void injectedErrorsMatch(CallKind kind, IoFault fault, String systemCalls) throws Throwable {
    List<String> names = listNames(kind + "\\..*");
    List<String> command =
        new ArrayList<>(
            List.of(
                "strace",
                "--follow-forks",
                "--quiet=all",
                "--output=" + home.resolve("calls"),
                "--inject=/^(" + systemCalls + ")$:error=" + fault));
    for (String name : names) {
      Path directory = createFiles(mount.resolve(name));
      // No path selects msync.
      if (kind != CallKind.DATA_SYNC) {
        Stream.of("", "file", "other", "absent")
            .forEach(file -> command.add("--trace-path=" + directory.resolve(file)));
      }
    }
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            FailingFileLibrary.class.getName(),
            mount.toString()));
    command.addAll(names);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    compareResults(
        names,
        process.inputReader(StandardCharsets.UTF_8).lines().toList(),
        call -> call.kind() == kind ? fault : null);
  }
}
