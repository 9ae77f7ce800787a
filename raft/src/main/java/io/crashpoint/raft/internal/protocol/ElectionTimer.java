package io.crashpoint.raft.internal.protocol;

/** A randomized election timeout that keeps one timer task pending however often it restarts. */
final class ElectionTimer {
  private final NodeContext context;
  private final Runnable onTimeout;
  private long startMillis;
  private long timeoutMillis;

  ElectionTimer(NodeContext context, Runnable onTimeout) {
    this.context = context;
    this.onTimeout = onTimeout;
  }

  void startTimer() {
    int minimumMillis = context.settings().electionTimeoutMillis();
    timeoutMillis = (long) minimumMillis + context.environment().random().nextInt(minimumMillis);
    restartTimer();
    context.executors().scheduleOnProtocol(timeoutMillis, this::checkDeadline);
  }

  void restartTimer() {
    startMillis = context.getTimeMillis();
  }

  private void checkDeadline() {
    long elapsedMillis = context.getTimeMillis() - startMillis;
    if (elapsedMillis >= 0 && elapsedMillis < timeoutMillis) {
      context.executors().scheduleOnProtocol(timeoutMillis - elapsedMillis, this::checkDeadline);
    } else {
      startTimer();
      onTimeout.run();
    }
  }
}
