package io.crashpoint.campaign.output;

import io.crashpoint.scenario.config.ConfigException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a second campaign out of an output directory. The lock of the operating system belongs to a
 * JVM, and the lock file names the command's own process. That process outlasts the first of two
 * JVMs, and if it is killed, its JVM outlasts it briefly.
 */
public final class OutputLock implements Closeable {
  private static final String FILE_NAME = "crashpoint.lock";

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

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
    } else if (!acquireLock()) {
      channel.close();
      throw new ConfigException("--output: another campaign is writing to " + directory);
    }
  }

  /** Keeps other campaigns out after {@link #close}, for as long as {@code process} runs. */
  public void reserveFor(ProcessHandle process) throws IOException {
    channel.truncate(0).write(StandardCharsets.UTF_8.encode(formatProcess(process)));
  }

  /** Waits for the lock only while the command that holds it is not known to run. */
  private boolean acquireLock() throws IOException {
    for (long count = EXIT_TIMEOUT.dividedBy(POLL_INTERVAL); count > 0 && !isReserved(); count--) {
      if (channel.tryLock() != null) {
        return true;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return false;
  }

  private boolean isReserved() throws IOException {
    // Closing another descriptor of the file would release the lock.
    String reservation =
        new String(
            Channels.newInputStream(channel.position(0)).readAllBytes(), StandardCharsets.UTF_8);
    return reservation.matches("\\d{1,10} .*")
        && ProcessHandle.of(Long.parseLong(reservation.split(" ", 2)[0]))

            // A process that has ended and is not yet reaped has no command.
            .filter(process -> process.info().command().isPresent())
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
