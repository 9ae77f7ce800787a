package io.crashpoint.simulator.fake;

/** Two threads that take two monitors at instants which are far apart. */
public final class NestedLockLibrary {
  private static final int ROUND_COUNT = 4;
  private static final long INTERVAL_MILLIS = 400;

  private final StringBuilder inner = new StringBuilder();

  /** Unless {@code inverted}, both take them in one order. */
  public NestedLockLibrary(boolean inverted) {
    startThread(0, this::lockOuterFirst);
    startThread(INTERVAL_MILLIS / 2, inverted ? this::lockInnerFirst : this::lockOuterFirst);
  }

  private static void startThread(long delayMillis, Runnable task) {
    new Thread(
            () -> {
              try {
                Thread.sleep(delayMillis);
                for (int round = 0; round < ROUND_COUNT; round++) {
                  task.run();
                  Thread.sleep(INTERVAL_MILLIS);
                }
              } catch (InterruptedException exception) {
                throw new IllegalStateException(exception);
              }
            })
        .start();
  }

  private synchronized void lockOuterFirst() {
    synchronized (inner) {
      inner.append('a');
    }
  }

  private void lockInnerFirst() {
    synchronized (inner) {
      lockOuterFirst();
    }
  }
}
