package io.crashpoint.campaign.explain;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.PagePool;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.report.Formats;
import io.crashpoint.report.evidence.SourceLookup;
import io.crashpoint.report.explain.ThreadStack;
import io.crashpoint.report.explain.TimelineEntry;
import io.crashpoint.sandbox.threads.BlockedThread;
import io.crashpoint.sandbox.threads.ScheduledThread;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A run that is stopped at one event. The disks and the running thread are as they were at that
 * event. A waiting thread cannot show its stack while another one runs, so those stacks are from
 * the end of the same virtual instant.
 */
public final class StoppedRun implements RunListener {
  private static final int MAX_FRAME_COUNT = 64;

  private final RunContext context;
  private final SourceLookup sources;
  private final long lastEventNumber;
  private final SortedMap<Integer, SimulatedDisk> disks = new TreeMap<>();
  private final SortedMap<Integer, ThreadScheduler> schedulers = new TreeMap<>();
  private final SortedMap<Integer, DiskImage> images = new TreeMap<>();
  private final List<ThreadStack> threads = new ArrayList<>();
  private long eventCount;
  private String description = "";

  private StoppedRun(RunContext context, SourceLookup sources, long lastEventNumber) {
    this.context = context;
    this.sources = sources;
    this.lastEventNumber = lastEventNumber;
  }

  /**
   * Runs {@code scenario} on the calling thread through the event {@code eventNumber}, counted from
   * 1.
   */
  public static StoppedRun runUntil(Build build, Scenario scenario, long eventNumber) {
    RunContext context = RunContext.create(build.target(), scenario, new PagePool(0));
    StoppedRun run =
        new StoppedRun(
            context, new SourceLookup(build.target(), build.bundle().libraryJars()), eventNumber);
    // A violation would halt the queue before the stacks are captured.
    Simulation.runScenario(context, run, FaultPolicy.NONE, /* keepGoing= */ true);
    return run;
  }

  /** Returns the events of the run, which are fewer than requested if it ended before. */
  public long getEventCount() {
    return eventCount;
  }

  /** Describes the last event, and each thread. */
  public String formatText() {
    List<String> lines =
        new ArrayList<>(List.of("stopped at event " + lastEventNumber + ": " + description));
    for (ThreadStack thread : threads) {
      lines.add("\n" + thread.formatTitle());
      thread.frames().forEach(line -> lines.add("    at " + line.frame()));
    }
    return Formats.replaceControlCharacters(String.join("\n", lines));
  }

  /** Returns what each node has written, whether it is synced or not. */
  public SortedMap<Integer, DiskImage> getImages() {
    return images;
  }

  public List<ThreadStack> getThreads() {
    return threads;
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    disks.put(point.address().node(), point.disk());
    recordScheduler(point.address().node());
  }

  private void recordScheduler(int node) {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      schedulers.put(node, scheduler);
    }
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    if (event instanceof Event.Recovered) {
      recordScheduler(node);
    }
    if (++eventCount != lastEventNumber) {
      return;
    }
    description =
        "%s %s, at %s us"
            .formatted(
                NodeSet.formatNode(node),
                TimelineEntry.formatEvent(event),
                Formats.formatNumber(timeMicros));
    disks.forEach(
        (id, disk) ->
            images.put(id, disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE)));
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    ScheduledThread running = scheduler == null ? null : scheduler.findCurrentThread();
    if (running != null) {
      addThread(
          node, running.getName(), /* isRunning= */ true, List.of(new Throwable().getStackTrace()));
    }
    context.queue().scheduleAt(timeMicros, this::captureWaitingThreads);
  }

  private void captureWaitingThreads() {
    List<ThreadStack> running = List.copyOf(threads);
    new TreeMap<>(schedulers)
        .forEach(
            (node, scheduler) ->
                BlockedThread.captureWaitingThreads(scheduler).stream()
                    .filter(
                        thread ->
                            running.stream()
                                .noneMatch(
                                    other ->
                                        other.node() == node
                                            && other.threadName().equals(thread.name())))
                    .forEach(
                        thread ->
                            addThread(
                                node, thread.name(), /* isRunning= */ false, thread.frames())));
    context.queue().haltRun();
  }

  private void addThread(int node, String name, boolean isRunning, List<StackTraceElement> stack) {
    threads.add(
        new ThreadStack(node, name, isRunning, sources.listLibraryFrames(stack, MAX_FRAME_COUNT)));
  }
}
