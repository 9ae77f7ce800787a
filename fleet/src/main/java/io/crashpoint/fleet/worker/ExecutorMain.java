package io.crashpoint.fleet.worker;

import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.fleet.protocol.CampaignSpecification;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.ledger.Codec;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The child JVM in which a worker runs targets, so that one that hangs, exits or exhausts memory
 * costs only this process. It writes its heap size, then answers the requests on standard input,
 * and ends when that closes.
 */
public final class ExecutorMain {
  /**
   * @param specification set in a campaign's first request
   * @param keys those that this process lacks for the task's round
   */
  record Request(
      long id,
      @Nullable CampaignSpecification specification,
      Messages.KeyDelta keys,
      RunTask task) {}

  record Response(long id, RunResult result) {}

  private record LoadedCampaign(RunExecutor executor, CoverageMap coverage) {}

  private final Path artifactDirectory;
  private final DataOutputStream output =
      new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
  private final Map<String, LoadedCampaign> campaigns = new HashMap<>();
  private final Map<TargetBundle, LoadedTarget> targets = new HashMap<>();

  private ExecutorMain(Path artifactDirectory) {
    this.artifactDirectory = artifactDirectory;
  }

  /** The only argument is the directory of the cached jars. */
  public static void main(String[] arguments) {
    System.setOut(System.err);
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          try {
            LoggerFactory.getLogger(ExecutorMain.class).error("the executor failed", failure);
          } finally {
            Runtime.getRuntime().halt(3);
          }
        });
    try {
      new ExecutorMain(Path.of(arguments[0])).serveRequests();
    } catch (IOException inputClosed) {
      Runtime.getRuntime().halt(0);
    }
  }

  static void writeFrame(DataOutputStream output, Object value) throws IOException {
    byte[] bytes = Codec.encodeValue(value);
    output.writeInt(bytes.length);
    output.write(bytes);
    output.flush();
  }

  static <T> T readFrame(DataInputStream input, Class<T> type) throws IOException {
    return Codec.decodeValue(input.readNBytes(input.readInt()), type);
  }

  private void serveRequests() throws IOException {
    output.writeLong(Runtime.getRuntime().maxMemory());
    output.flush();
    DataInputStream input = new DataInputStream(System.in);
    Executor pool = Executors.newCachedThreadPool(WatchedTask::createThread);
    while (true) {
      Request request = readFrame(input, Request.class);
      if (request.specification() != null) {
        campaigns.put(request.keys().campaignId(), loadCampaign(request.specification()));
      }
      LoadedCampaign campaign = Objects.requireNonNull(campaigns.get(request.keys().campaignId()));
      request.keys().addToCoverage(campaign.coverage());
      pool.execute(
          () ->
              sendResponse(
                  new Response(
                      request.id(),
                      campaign
                          .executor()
                          .executeWatchedRun(request.task(), campaign.coverage(), pool))));
    }
  }

  private LoadedCampaign loadCampaign(CampaignSpecification specification) {
    TargetBundle bundle =
        new TargetBundle(
            specification.target(),
            locateJars(specification.adapterHashes()),
            locateJars(specification.libraryHashes()),
            locateJars(specification.dependencyHashes()),
            locateJars(specification.earlierHashes()));
    String buildId = bundle.computeBuildId();
    if (!buildId.equals(specification.buildId())) {
      throw new IllegalStateException(
          "the jars have build id " + buildId + ", expected " + specification.buildId());
    }
    return new LoadedCampaign(
        new RunExecutor(
            specification.createCampaign(), targets.computeIfAbsent(bundle, LoadedTarget::load)),
        new CoverageMap());
  }

  private List<Path> locateJars(List<String> hashes) {
    return hashes.stream().map(hash -> CampaignCache.locateJar(artifactDirectory, hash)).toList();
  }

  private synchronized void sendResponse(Response response) {
    try {
      writeFrame(output, response);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
