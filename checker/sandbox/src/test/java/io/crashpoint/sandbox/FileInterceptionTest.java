package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.sandbox.files.PathCalls;
import io.crashpoint.sandbox.fixture.RandomFileLibrary;
import io.crashpoint.sandbox.runtime.EscapeError;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rewritten file code behaves as on the real file system, and never touches it. */
class FileInterceptionTest {
  private static final int SEED_COUNT = 100;

  private final Sandbox sandbox = Sandbox.getCurrent();
  @TempDir Path home;
  @TempDir Path realDirectory;
  private LoadedTarget target;
  private SimulatedDisk disk;

  @BeforeEach
  void loadTarget() throws Exception {
    target = LoadedTarget.load(FixtureBundle.createBundle(home));
    startRun();
  }

  @AfterEach
  void closeTarget() {
    sandbox.exitTask();
    sandbox.resetRun();
    target.close();
  }

  private void startRun() {
    disk = new SimulatedDisk(DiskImage.EMPTY, CallInterceptor.NONE);
    sandbox.resetRun();
    sandbox.enterTask(FixtureBundle.createEnvironment(disk.getRoot(), 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"useMappings", "useJavaIo"})
  void randomCallsMatchTheRealFileSystem(String method) throws Throwable {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Path directory = Files.createDirectory(realDirectory.resolve("seed" + seed));
      List<?> expected =
          (List<?>)
              RandomFileLibrary.class
                  .getMethod(method, Path.class, long.class)
                  .invoke(null, directory, seed);
      startRun();

      List<?> actual =
          (List<?>)
              FixtureBundle.callMethod(target, "RandomFileLibrary." + method, disk.getRoot(), seed);

      for (int step = 0; step < expected.size(); step++) {
        assertThat(actual.get(step))
            .as("seed %d, step %d", seed, step)
            .isEqualTo(expected.get(step));
      }
    }
  }

  @Test
  void staticPathsServeWhicheverNodeUsesThem() throws Throwable {
    for (int run = 0; run < 2; run++) {
      startRun();

      assertThat(
              FixtureBundle.callMethod(target, "RealDiskLibrary.writeStaticPaths", disk.getRoot()))
          .isEqualTo(true);

      assertThat(disk.captureState().listFiles())
          .extracting(FileSummary::path)
          .containsExactly("exempted", "file", "property", "sibling", "static", "system");
      assertThat(sandbox.getEscape()).isNull();
    }
  }

  @Test
  void createDirectoriesAcceptsAnExistingDirectoryButNoFile() throws Exception {
    Path directory = disk.getRoot().resolve("a/b");
    PathCalls.createDirectories(directory);
    Path file = Files.createFile(directory.resolve("file"));

    assertThat((Object) PathCalls.createDirectories(directory)).isEqualTo(directory);
    assertThatThrownBy(() -> PathCalls.createDirectories(file))
        .isInstanceOf(FileAlreadyExistsException.class)
        .hasMessage("/a/b/file");
  }

  @ParameterizedTest
  @CsvSource({"a/b", "a/b/c", "a/.", "a/..", "file/a", "file/a/b"})
  void createDirectoriesMakesTheCallsOfTheJdk(String path) throws Exception {
    assertThat(traceDirectoryCreation(path, true)).isEqualTo(traceDirectoryCreation(path, false));
  }

  private static List<Object> traceDirectoryCreation(String path, boolean replaced)
      throws IOException {
    List<Object> trace = new ArrayList<>();
    Path root =
        new SimulatedDisk(
                DiskImage.EMPTY,
                call -> {
                  trace.add(call);
                  return null;
                })
            .getRoot();
    Files.createFile(root.resolve("file"));
    try {
      trace.add(
          String.valueOf(
              replaced
                  ? PathCalls.createDirectories(root.resolve(path))
                  : Files.createDirectories(root.resolve(path))));
    } catch (IOException exception) {
      trace.add(exception.toString());
    }
    return trace;
  }

  @Test
  void exemptedClassSyncsAMappedBuffer() throws Throwable {
    FixtureBundle.callMethod(target, "RealDiskLibrary.forceInExemptedClass", disk.getRoot());

    DiskImage image = disk.captureState().createImage(DiskModel.LINUX, Loss.ALL);
    assertThat(
            Files.readString(
                new SimulatedDisk(image, CallInterceptor.NONE).getRoot().resolve("mapped")))
        .isEqualTo("x");
  }

  @ParameterizedTest
  @CsvSource({
    "initializer, move it to formatNode or startNode",
    "initializer-handler, FileHandler.<init>",
    "file-handler, FileHandler.<init>",
    "logging-configuration, can open log files on the real disk",
    "print-writer, PrintWriter.<init>",
    "formatter, Formatter.<init>",
    "stream-result, StreamResult.<init>",
    "scanner, Scanner.<init> with a File",
    "file-to-exempted, ExemptedLibrary.readLength with a File",
    "exempted-stream, remove the calling class from unmodifiedClasses",
    "exempted-reference, FileOutputStream.<init>",
    "exempted-file, File.createNewFile",
    "exempted-path, Files.writeString with a Path on the real disk",
    "path-from-exempted, Files.writeString with a Path on the real disk",
    "reflected-constructor, reflective call of java.io.FileOutputStream.<init>",
    "reflected-printer, reflective call of java.io.PrintWriter.<init>",
    "handle-constructor, reflective call of java.io.FileOutputStream.<init>",
    "handle-path, reflective call of java.nio.file.Files.createFile",
    "reflected-method, reflective call of java.io.File.mkdir",
    "reflected-path, Files.writeString with a Path on the real disk"
  })
  void refusesARealFileAndNamesTheCause(String route, String cause) {
    String name = realDirectory.resolve("file").toString();

    assertThatThrownBy(
            () -> FixtureBundle.callMethod(target, "RealDiskLibrary.useRealFile", route, name))
        .isInstanceOf(EscapeError.class);

    assertThat(sandbox.getEscape()).contains("Library.java:", cause);
    assertThat(realDirectory).isEmptyDirectory();
  }

  @Test
  void letsAnExemptedClassExtractANativeLibrary() throws Throwable {
    Path library = realDirectory.resolve("libstore.so");

    FixtureBundle.callMethod(
        target, "RealDiskLibrary.useRealFile", "exempted-stream", library.toString());

    assertThat(library).exists();
    assertThat(sandbox.getEscape()).isNull();
  }
}
