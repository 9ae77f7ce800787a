package io.crashpoint.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.disk.device.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.DosFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final ToLongFunction<String> ROLE_OF_PATH = path -> path.charAt(0);

  @Test
  void deleteOnCloseFileCountsAsUsageButNotAsDeleted() throws IOException {
    TestDisk disk = TestDisk.createDurable("append deleted a; append spool bc");
    try (FileChannel deleted = FileChannel.open(disk.getPath("deleted"));
        FileChannel spool =
            FileChannel.open(disk.getPath("spool"), StandardOpenOption.DELETE_ON_CLOSE)) {
      Files.delete(disk.getPath("deleted"));

      assertThat(disk.disk.listUnlinkedOpenPaths()).containsExactly("deleted");
      assertThat(disk.disk.measureUsage().byteCount()).isEqualTo(deleted.size() + spool.size());
    }
  }

  @Test
  void javaCallsBecomeTheSystemCallsOfTheJdk() throws IOException {
    TestDisk disk = TestDisk.createDurable("mkdir d; append d/a 1; append b 2");

    Files.move(disk.getPath("d/a"), disk.getPath("b"), StandardCopyOption.REPLACE_EXISTING);
    Files.writeString(disk.getPath("b"), "x");
    Files.writeString(disk.getPath("d/c"), "x", CREATE, WRITE, DSYNC);
    try (FileChannel channel = FileChannel.open(disk.getPath("d/c"), WRITE, SYNC)) {
      disk.runScript("rename d e");
      channel.write(new ByteBuffer[] {TestDisk.encodeText("a"), TestDisk.encodeText("b")});
    }
    disk.runScript("fsync .");

    assertThat(String.join(", ", disk.listMutations()))
        .isEqualTo(
            "DELETE b, RENAME d/a, TRUNCATE b, WRITE b, CREATE d/c, WRITE d/c, DATA_SYNC d/c,"
                + " RENAME d, WRITE e/c, SYNC e/c, SYNC_DIRECTORY .");
    assertThat(disk.calls)
        .contains(
            new StorageCall(CallKind.RENAME, "d/a", "b", 0, 0),
            new StorageCall(CallKind.WRITE, "e/c", null, 0, 2, /* needsSpace= */ false));
  }

  @Test
  void interceptorSeesTheStateBeforeTheCall() throws IOException {
    TestDisk disk = new TestDisk();
    List<DiskState> states = new ArrayList<>();
    disk.interceptor =
        call -> {
          if (call.kind().isMutation()) {
            states.add(disk.disk.captureState());
          }
          return null;
        };

    disk.runScript("append f ab; fsync f; append f c");

    assertThat(states.stream().map(DiskState::listFiles))
        .containsExactly(
            List.of(),
            List.of(new FileSummary("f", 0, 0)),
            List.of(new FileSummary("f", 2, 2)),
            List.of(new FileSummary("f", 2, 0)));
  }

  @Test
  void fenceInsideACallStopsItAndAllLaterCalls() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a");
    DiskState before = disk.disk.captureState();
    disk.interceptor =
        call -> {
          if (call.kind() == CallKind.WRITE) {
            disk.disk.fenceCalls();
          }
          return null;
        };

    try (FileChannel channel = FileChannel.open(disk.getPath("f"), READ, WRITE)) {
      assertThatThrownBy(() -> channel.write(ByteBuffer.allocate(1)))
          .hasMessageContaining("fenced");
      disk.calls.clear();
      assertThatThrownBy(() -> channel.force(true)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> channel.truncate(0)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> channel.read(ByteBuffer.allocate(1)))
          .isInstanceOf(IOException.class);
    }
    for (String script : List.of("unlink f", "rename f g", "mkdir d", "append g x")) {
      assertThatThrownBy(() -> disk.runScript(script)).isInstanceOf(IOException.class);
    }

    assertThat(disk.calls).isEmpty();
    assertThat(disk.disk.captureState()).isSameAs(before);
  }

  private static long computeShape(String script) throws IOException {
    TestDisk disk = TestDisk.createDurable("append l1 a*9; append l2 a*9; append s1 a*9");
    for (String command : script.split(";")) {
      disk.runScript(command).disk.getUnsyncedShape(ROLE_OF_PATH);
    }
    return disk.disk.getUnsyncedShape(ROLE_OF_PATH);
  }

  @Test
  void shapeIgnoresNamesSizesAndCountsAboveTwo() throws IOException {
    assertThat(computeShape("append l1 x")).isEqualTo(computeShape("append l2 y*7"));
    assertThat(computeShape("append l1 x; append l1 x"))
        .isEqualTo(computeShape("append l1 x; append l1 x; append l1 x"));
    assertThat(computeShape("unlink l1; fsync .")).isEqualTo(computeShape("append s1 x; fsync s1"));
  }

  @Test
  void shapeDistinguishesRolesAndKindsOfPendingWork() throws IOException {
    List<Long> shapes = new ArrayList<>();
    for (String script :
        List.of(
            "fsync .",
            "append l1 x",
            "append s1 x",
            "append l1 x*600",
            "append l1 x; append l1 x",
            "write l1 0 x",
            "truncate l1 1",
            "unlink l1",
            "unlink s1",
            "unlink s1; append l1 x; fsync l1",
            "rename l1 l3",
            "rename l1 s3")) {
      shapes.add(computeShape(script));
    }
    assertThat(shapes).doesNotHaveDuplicates();
  }

  @Test
  void listingOrderDependsOnlyOnTheNamesAndIsNotSorted() throws IOException {
    List<List<String>> listings = new ArrayList<>();
    for (String names : List.of("abcdefgh", "hgfedcba")) {
      TestDisk disk = new TestDisk();
      for (char name : names.toCharArray()) {
        disk.runScript("mkdir " + name);
      }
      try (Stream<Path> paths = Files.list(disk.disk.getRoot())) {
        listings.add(paths.map(Path::toString).toList());
      }
    }

    assertThat(listings.get(0))
        .isEqualTo(listings.get(1))
        .isNotEqualTo(listings.get(0).stream().sorted().toList());
  }

  @Test
  void supportsOffsetsBeyondTwoToThe31st() throws IOException {
    long offset = (1L << 32) - 2;
    TestDisk disk =
        TestDisk.createDurable("write f " + offset + " abcd").runScript("append f e*600");
    DiskImage image = disk.createImage(DiskModel.LINUX, Loss.parse("torn-tail"));

    try (FileChannel channel = FileChannel.open(new TestDisk(image).getPath("f"))) {
      ByteBuffer buffer = ByteBuffer.allocate(6);
      channel.read(buffer, offset - 1);
      assertThat(buffer.flip()).isEqualTo(TestDisk.encodeText("\0abcde"));
      assertThat(channel.size()).isEqualTo((1L << 32) + 512);
    }
  }

  @Test
  void supportsTemporaryFilesGlobsAndAttributes() throws IOException {
    Path directory = Files.createTempDirectory(new TestDisk().disk.getRoot(), "work");
    Path file = Files.writeString(Files.createTempFile(directory, "snapshot", ".part"), "abc");
    Files.createFile(directory.resolve("other"));

    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory, "*.part")) {
      assertThat(stream.iterator()).toIterable().containsExactly(file);
    }
    assertThat(Files.readAttributes(file, "*")).containsEntry("size", 3L);
    assertThat(Files.getLastModifiedTime(file).toMillis()).isZero();
    Files.setLastModifiedTime(file, FileTime.fromMillis(7));
    assertThat(Files.getLastModifiedTime(file).toMillis()).isEqualTo(7);
  }

  @Test
  void refusesUnsupportedCallsByName() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a");
    Path file = disk.getPath("f");
    Map<String, ThrowingCallable> calls = new TreeMap<>();

    calls.put("Path.toFile", file::toFile);
    calls.put("Path.toUri", file::toUri);

    calls.put("createSymbolicLink", () -> Files.createSymbolicLink(disk.getPath("g"), file));

    calls.put("setAttribute", () -> Files.setAttribute(file, "dos:hidden", true));
    calls.put("DosFileAttributes", () -> Files.readAttributes(file, DosFileAttributes.class));
    calls.put("unix:mode", () -> Files.getAttribute(file, "unix:mode"));

    calls.put("newWatchService", () -> file.getFileSystem().newWatchService());

    calls.forEach(
        (name, call) ->
            assertThatThrownBy(call)
                .isInstanceOf(UnsupportedOperationException.class)
                .hasMessageContaining(name));
  }

  @Test
  void keepsPermissionsAndModificationTimeOverACrash() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a");
    Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
    Files.createDirectory(disk.getPath("d"), PosixFilePermissions.asFileAttribute(ownerOnly));
    Files.createFile(
        disk.getPath("d/g"),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw-rw-")));
    Files.setPosixFilePermissions(disk.getPath("f"), Set.of());
    Files.setLastModifiedTime(disk.getPath("f"), FileTime.fromMillis(7000));

    DiskImage image = disk.disk.captureState().createImage(DiskModel.LINUX, Loss.NONE);
    Path root = new SimulatedDisk(image, CallInterceptor.NONE).getRoot();

    assertThat(root.getFileSystem().supportedFileAttributeViews()).contains("posix");
    assertThat(Files.getPosixFilePermissions(root.resolve("d"))).isEqualTo(ownerOnly);
    assertThat(Files.getPosixFilePermissions(root.resolve("d/g")))
        .isEqualTo(PosixFilePermissions.fromString("rw-r--r--"));
    assertThat(Files.getPosixFilePermissions(root.resolve("f"))).isEmpty();
    assertThat(Files.getLastModifiedTime(root.resolve("f")).toMillis()).isEqualTo(7000);
  }
}
