package io.crashpoint.disk;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChannelTest {
  @Test
  void forceDoesNotCoverAPendingAsynchronousWrite() throws Exception {
    TestDisk disk = TestDisk.createDurable("append f a");
    List<Runnable> tasks = new ArrayList<>();
    disk.disk.setExecutorFactory(() -> tasks::add);
    Future<Integer> abandoned;
    try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(disk.getPath("f"), WRITE)) {
      Future<Integer> result = channel.write(TestDisk.encodeText("b"), 0);
      channel.force(true);
      tasks.forEach(Runnable::run);
      assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=a", "f=b");
      assertThat(result.get()).isEqualTo(1);
      channel.force(true);
      abandoned = channel.write(TestDisk.encodeText("c"), 0);
    }
    assertThatThrownBy(abandoned::get).hasCauseInstanceOf(AsynchronousCloseException.class);
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=b");
  }

  @Test
  void interruptsCloseTheSameChannelsAsInTheJdk(@TempDir Path directory) throws IOException {
    TestDisk disk = new TestDisk();
    disk.disk.setInterruptStatus(() -> Thread.currentThread().isInterrupted());
    assertThat(runInterruptedCalls(disk.getPath("f")))
        .isEqualTo(runInterruptedCalls(directory.resolve("f")))
        .contains("java.nio.channels.ClosedByInterruptException");
  }

  private static List<String> runInterruptedCalls(Path file) throws IOException {
    List<String> results = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      try (FileChannel channel = FileChannel.open(Files.writeString(file, "text"), WRITE)) {
        Thread.currentThread().interrupt();
        try {
          makeCall(index, file, channel);
        } catch (IOException e) {
          results.add(e.toString());
        }
        results.add(
            index
                + ": "
                + Thread.interrupted()
                + " "
                + channel.isOpen()
                + " "
                + Files.readString(file));
      }
    }
    return results;
  }

  private static void makeCall(int index, Path file, FileChannel channel) throws IOException {
    switch (index) {
      case 0 -> channel.write(TestDisk.encodeText("x"));
      case 1 -> channel.force(true);
      case 2 -> channel.size();
      case 3 -> channel.position(1);
      case 4 -> channel.truncate(1);
      case 5 -> channel.lock();
      case 6 -> channel.tryLock();
      case 7 -> Files.writeString(file, "other");
      case 8 -> Files.copy(file, OutputStream.nullOutputStream());
      default -> Files.copy(file, file.resolveSibling("copy"));
    }
  }
}
