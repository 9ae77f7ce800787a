package io.crashpoint.ledger.replica;

import io.crashpoint.launcher.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The clock of a replica's timeouts, and the calls that wait for its disk. */
interface ReplicaMachine {
  ReplicaMachine LOCAL = new ReplicaMachine() {};

  default long readNanos() {
    return System.nanoTime();
  }

  /** The clock of the Raft node's own timeouts. */
  default long readRaftMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Returns what runs the tasks of the Raft executor {@code name} on {@code executor}. */
  default Executor wrapExecutor(String name, Executor executor) {
    return executor;
  }

  default void syncFile(Path file) throws IOException {
    AtomicFiles.syncPath(file);
  }

  default byte[] readFile(Path file) throws IOException {
    return Files.readAllBytes(file);
  }
}
