package io.crashpoint.fleet.worker;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.ArtifactStore;
import io.crashpoint.task.CheckerId;
import io.crashpoint.task.FailedStep;
import io.crashpoint.task.MergeInput;
import io.crashpoint.task.NativeHeap;
import io.crashpoint.task.TaskContext;
import io.crashpoint.task.TaskRunner;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child JVM in which a worker executes tasks, so that one that hangs, exits or exhausts memory
 * costs only this process. It ends when its standard input closes.
 */
public final class ExecutorMain {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorMain.class);

  /** With less free space, a library may be unable to unpack its native code. */
  private static final long MIN_FREE_BYTES = 128 << 20;

  private final TaskRunner.Factory factory =
      ServiceLoader.load(TaskRunner.Factory.class)
          .findFirst()
          .orElseThrow(() -> new IllegalStateException("the class path has no TaskRunner.Factory"));
  private final DataOutputStream output =
      new DataOutputStream(
          new BufferedOutputStream(new FileOutputStream(ExecutorProcess.MESSAGE_PATH)));
  private final Map<String, OpenCampaign> campaigns = new HashMap<>();
  private final Map<TaskKey, Execution> executions = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<ExecutorMessage.Reply>> calls =
      new ConcurrentHashMap<>();
  private final AtomicLong callCount = new AtomicLong();
  private final JarVerifier jarVerifier = new JarVerifier();

  /** Never reset, since a class that could not initialize stays unusable in this JVM. */
  private volatile String diskFault = "";

  private ExecutorMain() throws IOException {}

  public static void main(String[] arguments) throws IOException {

    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          try {
            LOG.error("the executor failed", failure);
          } finally {
            Runtime.getRuntime().halt(1);
          }
        });
    ExecutorMain executor = new ExecutorMain();
    GcOverheadLimit.startChecks();
    try {
      executor.serveMessages();
    } catch (IOException inputClosed) {
      Runtime.getRuntime().halt(0);
    }
  }

  private void serveMessages() throws IOException {
    VMOption heapSize =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("MaxHeapSize");
    sendMessage(
        new ExecutorMessage.Ready(
            Long.parseLong(heapSize.getValue()),
            Runtime.getRuntime().maxMemory(),
            CheckerId.computeId()));
    CpuAccounts cpuAccounts =
        new CpuAccounts(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime);
    DataInputStream input = new DataInputStream(System.in);
    Executor pool = Executors.newCachedThreadPool();
    while (true) {
      ExecutorMessage message = ExecutorMessage.readMessage(input);
      if (message instanceof ExecutorMessage.Start start) {
        Execution execution =
            new Execution(
                start.lease(),
                campaigns.computeIfAbsent(start.lease().campaignId(), OpenCampaign::new));
        execution.stopRequested = start.stopRequested();
        execution.servedMillis = start.servedMillis();
        executions.put(start.lease().getKey(), execution);
        pool.execute(() -> execution.executeTask(cpuAccounts));
      } else if (message instanceof ExecutorMessage.Stop stop) {
        Optional.ofNullable(executions.get(stop.key()))
            .ifPresent(execution -> execution.stopRequested = true);
      } else if (message instanceof ExecutorMessage.Abandon abandon) {
        Optional.ofNullable(executions.get(abandon.key()))
            .ifPresent(execution -> execution.abandoned = true);
      } else if (message instanceof ExecutorMessage.ServedTime time) {
        Optional.ofNullable(executions.get(time.key()))
            .ifPresent(execution -> execution.servedMillis = time.servedMillis());
      } else if (message instanceof ExecutorMessage.Close close) {
        Optional.ofNullable(campaigns.remove(close.campaignId()))
            .ifPresent(campaign -> pool.execute(campaign::closeRunner));
      } else if (message instanceof ExecutorMessage.ReleaseMemory release) {
        campaigns.values().forEach(OpenCampaign::releaseMemory);
        if (release.collectsHeap()) {
          System.gc();
        }
        NativeHeap.trimHeap();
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

  private ExecutorMessage.Reply sendCall(LongFunction<ExecutorMessage> messageFactory) {
    long callId = callCount.incrementAndGet();
    CompletableFuture<ExecutorMessage.Reply> future = new CompletableFuture<>();
    calls.put(callId, future);
    sendMessage(messageFactory.apply(callId));
    return future.join();
  }

  /** Sets {@link #diskFault} if the temporary directory has no room for a library's files. */
  private void probeDisk() {
    try {
      Path file = Files.createTempFile("probe", "");
      long freeBytes = file.toFile().getUsableSpace();
      Files.delete(file);
      if (freeBytes < MIN_FREE_BYTES) {
        diskFault =
            "%s has %s MiB free, expected at least %s MiB"
                .formatted(file.getParent(), freeBytes >> 20, MIN_FREE_BYTES >> 20);
      }
    } catch (IOException exception) {
      diskFault = exception.toString();
    }
  }

  private final class Execution implements TaskContext {
    private final Lease lease;
    private final OpenCampaign campaign;
    private volatile boolean stopRequested;
    private volatile boolean abandoned;
    private volatile boolean abandonmentSeen;
    private volatile long servedMillis;
    private volatile String step = "";

    /** Includes the uploads of its campaign's concurrent tasks, which share the store. */
    private final Set<String> uploadedHashes = ConcurrentHashMap.newKeySet();

    Execution(Lease lease, OpenCampaign campaign) {
      this.lease = lease;
      this.campaign = campaign;
    }

    void executeTask(CpuAccounts cpuAccounts) {
      CpuAccounts.Account account = cpuAccounts.openAccount();
      Completion completion;
      try {
        probeDisk();
        TaskRunner runner = campaign.openRunner();
        startStep("");
        completion =
            lease.getKey().isMerge()
                ? Completion.createMerge(
                    lease,
                    runner.mergeOutcomes(campaign.readMergeInput(lease.task().id())),
                    campaign::uploadContent)
                : new Completion(lease, runner.runTask(lease.task(), this), null, null);
        completion = completion.withUploadedHashes(List.copyOf(uploadedHashes));
      } catch (IOException
          | InterruptedException
          | RuntimeException
          | LinkageError
          | AssertionError
          | StackOverflowError failure) {
        LOG.warn("{} threw an exception", lease.getKey(), failure);
        probeMachine();
        boolean workerFault =
            !diskFault.isEmpty()
                || Stream.iterate((Throwable) failure, Objects::nonNull, Throwable::getCause)
                    .anyMatch(WorkerFaultException.class::isInstance);
        completion =
            new Completion(
                lease,
                null,
                null,
                new Completion.Failure(
                    workerFault ? Completion.Cause.WORKER : Completion.Cause.TASK,
                    failure.toString(),
                    step));
      }
      executions.remove(lease.getKey());
      sendMessage(
          new ExecutorMessage.Finish(
              completion, cpuAccounts.closeAccount(account), abandonmentSeen));
    }

    private void probeMachine() {
      probeDisk();
      String jarFault = jarVerifier.findFault(campaign.jars);
      if (!jarFault.isEmpty()) {
        diskFault = jarFault;
      }
    }

    @Override
    public List<FailedStep> listFailedSteps() {
      return lease.failedSteps();
    }

    @Override
    public void checkMachine() throws WorkerFaultException {
      probeMachine();
      if (!diskFault.isEmpty()) {
        throw new WorkerFaultException(diskFault);
      }
    }

    @Override
    public void rejectMachine(String reason) throws WorkerFaultException {
      throw new WorkerFaultException(reason);
    }

    /** A task of a series is short, so the worker need not count its runs. */
    @Override
    public boolean requestNextRun() {
      return lease.getKey().isInSeries()
          ? !stopRequested
          : sendCall(callId -> new ExecutorMessage.RunRequest(callId, lease.getKey())).content()[0]
              == 1;
    }

    @Override
    public boolean isStopRequested() {
      return stopRequested;
    }

    @Override
    public boolean isAbandoned() {
      if (abandoned) {
        abandonmentSeen = true;
      }
      return abandonmentSeen;
    }

    @Override
    public Duration getCampaignTime() {
      return Duration.ofMillis(servedMillis);
    }

    @Override
    public void startStep(String description) {
      step = description;
      sendMessage(new ExecutorMessage.Step(lease.getKey(), description));
    }

    @Override
    public void reportProgress() {
      sendMessage(new ExecutorMessage.Progress(lease.getKey()));
    }
  }

  private final class OpenCampaign implements ArtifactStore {
    private final String id;
    private final Set<Path> jars = ConcurrentHashMap.newKeySet();
    private volatile @Nullable TaskRunner runner;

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

    /** Takes no lock, since {@link #openRunner} waits for the thread that calls this. */
    void releaseMemory() {
      Optional.ofNullable(runner).ifPresent(TaskRunner::releaseMemory);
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
      String hash = uploadContent(content);
      executions.values().stream()
          .filter(execution -> execution.lease.campaignId().equals(id))
          .forEach(execution -> execution.uploadedHashes.add(hash));
      return hash;
    }

    String uploadContent(byte[] content) throws IOException {
      return new String(
          callWorker(ExecutorMessage.Operation.WRITE_ARTIFACT, content), StandardCharsets.UTF_8);
    }

    @Override
    public Path locateArtifact(String hash) throws IOException {
      Path jar =
          Path.of(
              new String(
                  callWorker(ExecutorMessage.Operation.LOCATE_ARTIFACT, hash),
                  StandardCharsets.UTF_8));
      jarVerifier.addJar(jar);
      jars.add(jar);
      return jar;
    }

    private byte[] callWorker(ExecutorMessage.Operation operation, String argument)
        throws IOException {
      return callWorker(operation, argument.getBytes(StandardCharsets.UTF_8));
    }

    private byte[] callWorker(ExecutorMessage.Operation operation, byte[] argument)
        throws IOException {
      ExecutorMessage.Reply reply =
          sendCall(callId -> new ExecutorMessage.Call(callId, id, operation, argument));
      if (reply.failureCause() != null) {
        String message = new String(reply.content(), StandardCharsets.UTF_8);
        throw reply.failureCause() == Completion.Cause.WORKER
            ? new WorkerFaultException(message)
            : new IOException(message);
      }
      return reply.content();
    }
  }
}
