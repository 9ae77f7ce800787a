package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxThread;
import org.jspecify.annotations.Nullable;

/**
 * Runs the body of a thread that asked for a large stack on a platform thread of its own. Neither a
 * continuation nor a pooled thread can have its own stack size. The thread's ordinary stack waits
 * meanwhile, and suspends in its place.
 */
public final class LargeStack {
  /** The largest size that is honoured. An endless recursion fills the whole stack with memory. */
  public static final long MAX_REQUESTED_BYTES = 64 << 20;

  private final Sandbox sandbox = Sandbox.getCurrent();
  private final Runnable body;
  private final Carrier carrier;

  /** The thread that waits for {@link #carrier}. */
  private Carrier caller = new Carrier(Thread.currentThread());

  /** What the ordinary stack must do next; null once the body has ended. */
  private @Nullable Runnable suspension;

  private @Nullable Throwable failure;
  private volatile boolean isExecuting;

  /** Passes on the suspensions of large stacks, and unwinds those of an ended node. */
  record ForwardingEngine(Engine engine) implements Engine {
    @Override
    public void runThreads() {
      engine.runThreads();
    }

    @Override
    public void suspendThread(ScheduledThread thread) {
      if (thread.largeStack == null) {
        engine.suspendThread(thread);
      } else {
        thread.largeStack.delegateSuspension(() -> engine.suspendThread(thread));
      }
    }

    @Override
    public void discardStack(ScheduledThread thread) {
      if (thread.largeStack != null) {
        thread.largeStack.resumeBody();
      }
      engine.discardStack(thread);
    }
  }

  private LargeStack(Runnable body, long requestedBytes) {
    this.body = body;
    carrier =
        new Carrier(
            new SandboxThread(
                this::runBody,
                "crashpoint-large-stack",
                Math.min(requestedBytes, MAX_REQUESTED_BYTES)));
  }

  /** Runs {@code body} as the running {@code thread}. */
  public static void runOnLargeStack(ScheduledThread thread, Runnable body, long requestedBytes) {
    LargeStack stack = new LargeStack(body, requestedBytes);
    thread.largeStack = stack;
    stack.carrier.getThread().start();
    stack.resumeBody();
    while (stack.suspension != null) {
      stack.suspension.run();
      // The end of the node may have unwound the body.
      if (stack.suspension != null) {
        stack.resumeBody();
      }
    }
    thread.largeStack = null;
    if (stack.failure != null) {
      thread.scheduler.getHost().reportUncaughtException(thread.getName(), stack.failure);
    }
  }

  /** Returns the platform thread, or null while the turn passes. */
  @Nullable Thread getExecutingThread() {
    return isExecuting ? carrier.getThread() : null;
  }

  private void resumeBody() {
    caller = new Carrier(Thread.currentThread());
    carrier.grantTurn(0);
    caller.awaitTurn(this);
  }

  private void runBody() {
    awaitResumption();
    Sandbox.setCurrent(sandbox);
    try {
      body.run();
    } catch (Throwable exception) {
      failure = exception;
    }
    sandbox.addDelegatedCpuNanos(SimulationThreads.readCpuNanos(Thread.currentThread()));
    returnTurn(null);
  }

  private void delegateSuspension(Runnable action) {
    returnTurn(action);
    awaitResumption();
  }

  private void returnTurn(@Nullable Runnable action) {
    suspension = action;
    isExecuting = false;
    caller.grantTurn(0);
  }

  private void awaitResumption() {
    carrier.awaitTurn(carrier);
    isExecuting = true;
  }
}
