package io.crashpoint.simulator.liveness;

/**
 * How a {@link ProgressWait} ended.
 *
 * @param detail continues the sentence that names the problem; empty if the wait completed
 * @param windowStartMicros the middle of the wait. What follows it repeats, and is no effect of a
 *     fault
 */
record WaitResult(Status status, String detail, long windowStartMicros) {
  enum Status {
    COMPLETED,
    /** The cluster had its time, and no limit of the simulation explains the lack of progress. */
    STALLED,
    /** Neither a pass nor a violation. */
    UNDECIDED
  }

  static final WaitResult COMPLETED = new WaitResult(Status.COMPLETED, "", 0);

  boolean isCompleted() {
    return status == Status.COMPLETED;
  }

  /** Describes a stall that a count has shown, instead of a timeout. */
  WaitResult withStallDetail(String stallDetail) {
    return status == Status.STALLED ? new WaitResult(status, stallDetail, windowStartMicros) : this;
  }
}
