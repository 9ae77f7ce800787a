package io.crashpoint.fleet.coordinator;

import io.crashpoint.ledger.Scheduler;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import java.io.IOException;

/**
 * What changes for a coordinator that holds a replica of the ledger. The defaults change nothing.
 */
public interface Replication {
  /** For a ledger that every coordinator reads and writes itself. */
  Replication NONE = new Replication() {};

  /** Returns whether this coordinator can run transactions now. */
  default boolean runsTransactions() {
    return true;
  }

  /** Returns whether the ledger could now lose another coordinator instead of this one. */
  default boolean isReady() {
    return true;
  }

  /** Runs {@code batch} on {@code scheduler}, or on that of the leader. */
  default Scheduler.Cycle runCycle(Scheduler scheduler, Scheduler.Batch batch)
      throws InterruptedException {
    return scheduler.runCycle(batch);
  }

  /** Returns a number that changes while the running cycle advances behind other transactions. */
  default long getCycleProgress() {
    return 0;
  }

  /** Adds the routes that other coordinators call, and those that forward to the leader. */
  default void addRoutes(JavalinConfig config, Scheduler scheduler) {}

  /** Answers with a backup of the ledger. */
  default void sendBackup(Context context) throws IOException {
    throw new IllegalArgumentException(
        "this ledger is not replicated; back it up as docs/fleet-deployment.md describes");
  }
}
