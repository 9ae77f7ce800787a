package io.crashpoint.targets.jgroups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jgroups.protocols.raft.AppendResult;
import org.jgroups.protocols.raft.LogEntries;
import org.jgroups.protocols.raft.LogEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reproduces the findings that need a full disk, without the simulator. The member runs in a child
 * process with a file size limit, at which the kernel cuts a write short and then fails the next.
 */
class FailedWriteTest {
  private static final int LIMIT_BYTES = 1024;

  @TempDir Path directory;

  @Test
  void j11AcknowledgesAnEntryWhoseWriteFailed() throws Exception {
    assertThat(runAtSizeLimit("append")).contains("success true, index 2");

    RealMember member = new RealMember(directory);
    member.raft.stop();
    assertThat(member.raft.lastAppended()).isEqualTo(1);
  }

  @Test
  void j23KeepsASnapshotWhoseWriteWasShort() throws Exception {
    runAtSizeLimit("snapshot");

    assertThat(Files.size(directory.resolve("B.log/state_snapshot.raft"))).isEqualTo(LIMIT_BYTES);
    assertThatThrownBy(() -> new RealMember(directory)).isInstanceOf(IOException.class);
  }

  /**
   * Stores one entry, and returns the output of a child that runs {@code operation} without an
   * exception.
   */
  private String runAtSizeLimit(String operation) throws Exception {
    RealMember member = new RealMember(directory);
    member.raft.log().append(1, LogEntries.create(new LogEntry(1, new byte[2 * LIMIT_BYTES])));
    member.raft.log().commitIndex(1);
    member.raft.stop();
    Process child =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -f " + LIMIT_BYTES / 1024 + " && exec \"$0\" \"$@\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-UsePerfData",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName(),
                directory.toString(),
                operation)
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(child.waitFor()).as(output).isZero();
    return output;
  }

  /** Takes the directory and the operation as its arguments. */
  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws Exception {
      RealMember member = new RealMember(Path.of(arguments[0]));
      if (arguments[1].equals("append")) {
        AppendResult result = member.appendEntries(1, 1, 1, "b", 1);
        System.out.println("success " + result.success() + ", index " + result.index());
      } else {
        member.raft.snapshot();
      }
      member.raft.stop();
    }
  }
}
