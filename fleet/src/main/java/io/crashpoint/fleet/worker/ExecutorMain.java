package io.crashpoint.fleet.worker;

import com.sun.management.OperatingSystemMXBean;
import io.crashpoint.ledger.Codec;
import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.Lease;
import io.crashpoint.ledger.TaskKey;
import io.crashpoint.task.ArtifactStore;
import io.crashpoint.task.MergeInput;
import io.crashpoint.task.TaskContext;
import io.crashpoint.task.TaskRunner;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child JVM in which a worker executes tasks, so that one that hangs, exits or exhausts memory
 * costs only this process. It ends when its standard input closes.
 */
public final class ExecutorMain {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorMain.class);

  private final TaskRunner.Factory factory =
      ServiceLoader.load(TaskRunner.Factory.class)
          .findFirst()
          .orElseThrow(() -> new IllegalStateException("the class path has no TaskRunner.Factory"));
  private final DataOutputStream output =
      new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
  private final Map<String, OpenCampaign> campaigns = new HashMap<>();
  private final Map<TaskKey, Execution> executions = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<ExecutorMessage.Reply>> calls =
      new ConcurrentHashMap<>();
  private final AtomicLong callCount = new AtomicLong();
  private long reportedCpuMillis;

  private ExecutorMain() {}

  public static void main(String[] arguments) {
    System.setOut(System.err);
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          try {
            LOG.error("the executor failed", failure);
          } finally {
            Runtime.getRuntime().halt(3);
          }
        });
    try {
      new ExecutorMain().serveMessages();
    } catch (IOException inputClosed) {
      Runtime.getRuntime().halt(0);
    }
  }

  private void serveMessages() throws IOException {
    sendMessage(new ExecutorMessage.Ready(Runtime.getRuntime().maxMemory()));
    takeCpuMillis();
    DataInputStream input = new DataInputStream(System.in);
    Executor pool = Executors.newCachedThreadPool();
    while (true) {
      ExecutorMessage message = ExecutorMessage.readMessage(input);
      if (message instanceof ExecutorMessage.Start start) {
        Execution execution =
            new Execution(
                start.lease(),
                campaigns.computeIfAbsent(start.lease().campaignId(), OpenCampaign::new));
        executions.put(start.lease().getKey(), execution);
        pool.execute(execution::executeTask);
      } else if (message instanceof ExecutorMessage.Stop stop) {
        Optional.ofNullable(executions.get(stop.key()))
            .ifPresent(execution -> execution.stopRequested = true);
      } else if (message instanceof ExecutorMessage.Close close) {
        Optional.ofNullable(campaigns.remove(close.campaignId()))
            .ifPresent(campaign -> pool.execute(campaign::closeRunner));
      } else if (message instanceof ExecutorMessage.Reply reply) {
        Objects.requireNonNull(calls.remove(reply.callId())).complete(reply);
      }
    }
  }

  private void sendMessage(ExecutorMessage message) {
    try {
      message.writeMessage(output);
    } catch (IOException workerEnded) {
      Runtime.getRuntime().halt(0);
    }
  }

  /** Returns this process's CPU time since the last call. */
  private synchronized long takeCpuMillis() {
    long previousMillis = reportedCpuMillis;
    reportedCpuMillis =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
            / 1_000_000;
    return reportedCpuMillis - previousMillis;
  }

  private final class Execution implements TaskContext {
    private final Lease lease;
    private final OpenCampaign campaign;
    private volatile boolean stopRequested;
    private volatile String step = "";

    Execution(Lease lease, OpenCampaign campaign) {
      this.lease = lease;
      this.campaign = campaign;
    }

    void executeTask() {
      Completion completion;
      try {
        TaskRunner runner = campaign.openRunner();
        completion =
            lease.getKey().isMerge()
                ? new Completion(
                    lease,
                    null,
                    runner.mergeOutcomes(campaign.readMergeInput(lease.task().id())),
                    null)
                : new Completion(lease, runner.runTask(lease.task(), this), null, null);
      } catch (IOException
          | InterruptedException
          | RuntimeException
          | LinkageError
          | AssertionError
          | StackOverflowError failure) {
        LOG.warn("{} threw an exception", lease.getKey(), failure);
        completion = Completion.createFailure(lease, failure.toString(), step);
      }
      executions.remove(lease.getKey());
      sendMessage(new ExecutorMessage.Finish(completion, takeCpuMillis()));
    }

    @Override
    public boolean isStopRequested() {
      return stopRequested;
    }

    @Override
    public void startStep(String description) {
      step = description;
      sendMessage(new ExecutorMessage.Step(lease.getKey(), description));
    }
  }

  private final class OpenCampaign implements ArtifactStore {
    private final String id;
    private @Nullable TaskRunner runner;

    OpenCampaign(String id) {
      this.id = id;
    }

    synchronized TaskRunner openRunner() throws IOException {
      if (runner == null) {
        runner =
            factory.openCampaign(
                callWorker(ExecutorMessage.Operation.READ_SPECIFICATION, ""), this);
      }
      return runner;
    }

    synchronized void closeRunner() {
      try {
        if (runner != null) {
          runner.close();
        }
      } catch (IOException exception) {
        LOG.warn("cannot close campaign {}", id, exception);
      }
    }

    MergeInput readMergeInput(long taskId) throws IOException {
      return Codec.decodeValue(
          callWorker(ExecutorMessage.Operation.READ_MERGE_INPUT, Long.toString(taskId)),
          MergeInput.class);
    }

    @Override
    public byte[] readArtifact(String hash) throws IOException {
      return callWorker(ExecutorMessage.Operation.READ_ARTIFACT, hash);
    }

    @Override
    public String writeArtifact(byte[] content) throws IOException {
      return new String(
          callWorker(ExecutorMessage.Operation.WRITE_ARTIFACT, content), StandardCharsets.UTF_8);
    }

    @Override
    public Path locateArtifact(String hash) throws IOException {
      return Path.of(
          new String(
              callWorker(ExecutorMessage.Operation.LOCATE_ARTIFACT, hash), StandardCharsets.UTF_8));
    }

    private byte[] callWorker(ExecutorMessage.Operation operation, String argument)
        throws IOException {
      return callWorker(operation, argument.getBytes(StandardCharsets.UTF_8));
    }

    private byte[] callWorker(ExecutorMessage.Operation operation, byte[] argument)
        throws IOException {
      long callId = callCount.incrementAndGet();
      CompletableFuture<ExecutorMessage.Reply> future = new CompletableFuture<>();
      calls.put(callId, future);
      sendMessage(new ExecutorMessage.Call(callId, id, operation, argument));
      ExecutorMessage.Reply reply = future.join();
      if (reply.failed()) {
        throw new IOException(new String(reply.content(), StandardCharsets.UTF_8));
      }
      return reply.content();
    }
  }
}
