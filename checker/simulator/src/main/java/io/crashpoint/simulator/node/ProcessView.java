package io.crashpoint.simulator.node;

import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.TaskExecutor;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An {@link Incarnation} as the adapter sees it. */
public class ProcessView implements ProcessEnvironment {
  final RunContext context;
  final Incarnation process;

  public ProcessView(RunContext context, Incarnation process) {
    this.context = context;
    this.process = process;
  }

  @Override
  public int getNodeId() {
    return process.getNodeId();
  }

  @Override
  public List<Integer> getNodeIds() {
    return IntStream.range(0, context.scenario().settings().getNodeCount()).boxed().toList();
  }

  @Override
  public void writeLog(String text) {
    process.writeLog(text);
  }

  @Override
  public NodeSettings getSettings() {
    return process.getSettings();
  }

  @Override
  public void setStorageRole(@Nullable String role) {
    process.setStorageRole(role);
  }

  @Override
  public long getTimeMillis() {
    context.sandbox().countClockRead();
    return process.getTimeMillis();
  }

  @Override
  public long getWallClockOffsetMillis() {
    return process.getWallClockOffsetMillis();
  }

  @Override
  public Random getRandom() {
    return process.getRandom();
  }

  @Override
  public TaskExecutor getProtocolExecutor() {
    return process.getScheduler().getProtocolExecutor();
  }

  @Override
  public TaskExecutor createBackgroundExecutor(String name) {
    return process.createBackgroundExecutor(name);
  }

  /** Ends the run if {@code exception} is bad input, a class that does not link, or a full heap. */
  public void reportIfRunError(Throwable exception) {
    if (FailureClassifier.isRunError(exception)) {
      process.reportFailure(exception);
    }
  }
}
