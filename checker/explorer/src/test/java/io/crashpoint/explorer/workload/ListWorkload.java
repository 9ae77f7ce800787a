package io.crashpoint.explorer.workload;

import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** Commands of 4 KiB, whatever size is suggested. A snapshot has that size for each command. */
public class ListWorkload implements Workload {
  private static final int COMMAND_BYTES = 4096;

  /** Also keeps an empty file for each command. */
  public static final class WithFiles extends ListWorkload {
    @Override
    void storeCommand(Path file) throws IOException {
      Files.write(file, new byte[0]);
    }
  }

  void storeCommand(Path file) throws IOException {}

  @Override
  public byte[] createCommand(RandomGenerator random, int suggestedBytes) {
    return new byte[COMMAND_BYTES];
  }

  @Override
  public WorkloadState openState(Path directory) {
    return new WorkloadState() {
      private long appliedIndex;
      private int commandCount;

      @Override
      public long getAppliedIndex() {
        return appliedIndex;
      }

      @Override
      public void applyCommand(long index, byte[] command) throws IOException {
        storeCommand(directory.resolve("command-" + index));
        appliedIndex = index;
        commandCount++;
      }

      @Override
      public void writeSnapshot(OutputStream output) throws IOException {
        output.write(new byte[commandCount * COMMAND_BYTES]);
      }

      @Override
      public void restoreSnapshot(long index, InputStream input) throws IOException {
        appliedIndex = index;
        commandCount = input.readAllBytes().length / COMMAND_BYTES;
      }

      @Override
      public long computeDigest() {
        return commandCount;
      }
    };
  }
}
