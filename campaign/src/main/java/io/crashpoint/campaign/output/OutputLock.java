package io.crashpoint.campaign.output;

import io.crashpoint.scenario.config.ConfigException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;

/**
 * Keeps a second campaign out of an output directory. The lock of the operating system ends with
 * its JVM, so between two JVMs of one campaign the lock file names the process that starts them.
 */
public final class OutputLock implements Closeable {
  private static final String FILE_NAME = "crashpoint.lock";

  private final FileChannel channel;

  /**
   * Creates and locks {@code directory}.
   *
   * @param reserved whether the first JVM of this campaign has called {@link #reserveFor}
   * @throws ConfigException if it is not writable, or another campaign has locked or reserved it
   */
  public OutputLock(Path directory, boolean reserved) throws IOException {
    try {
      channel =
          FileChannel.open(
              DurableFiles.createDirectories(directory).resolve(FILE_NAME),
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
    } catch (IOException exception) {
      throw new ConfigException(
          "--output: " + directory + " is not a writable directory: " + exception);
    }
    if (reserved) {
      // Another campaign holds the lock while it reads the reservation.
      channel.lock();
    } else if (channel.tryLock() == null || isReserved()) {
      channel.close();
      throw new ConfigException("--output: another campaign is writing to " + directory);
    }
    channel.truncate(0);
  }

  /** Keeps other campaigns out after {@link #close}, for as long as {@code process} runs. */
  public void reserveFor(ProcessHandle process) throws IOException {
    channel.write(StandardCharsets.UTF_8.encode(formatProcess(process)));
  }

  private boolean isReserved() throws IOException {
    // Closing another descriptor of the file would release the lock.
    String reservation =
        new String(Channels.newInputStream(channel).readAllBytes(), StandardCharsets.UTF_8);
    return reservation.matches("\\d{1,10} .*")
        && ProcessHandle.of(Long.parseLong(reservation.split(" ", 2)[0]))
            .filter(process -> formatProcess(process).equals(reservation))
            .isPresent();
  }

  /** The start time distinguishes a later process with the same id. */
  private static String formatProcess(ProcessHandle process) {
    return process.pid() + " " + process.info().startInstant().orElse(Instant.EPOCH);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
