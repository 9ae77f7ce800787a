package io.crashpoint.server;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.server.config.AddressResolver;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.ClusterIdentity;
import io.crashpoint.server.config.MemoryLimits;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.server.http.ClientLimits;
import io.crashpoint.server.http.HttpApi;
import io.crashpoint.server.http.HttpConnection;
import io.crashpoint.server.http.RequestAuthenticator;
import io.crashpoint.server.node.CopyDetector;
import io.crashpoint.server.node.KeyValueNode;
import io.crashpoint.server.node.LearnerRemover;
import io.crashpoint.server.node.TraceRecorder;
import io.crashpoint.transport.NodeAddress;
import io.crashpoint.transport.NodeListener;
import io.crashpoint.transport.PeerConnections;
import io.crashpoint.transport.PeerReceiver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One node in this process. It has no shutdown path, so every start is a recovery.
 *
 * @param listenHost the interface to bind, or null for the node's host
 * @param traceDirectory null for the default
 */
public record NodeProcess(
    ClusterDirectory directory,
    String nodeName,
    @Nullable String listenHost,
    @Nullable Path traceDirectory) {
  private static final long CONNECT_INTERVAL_MILLIS = 100;
  private static final long RELOAD_INTERVAL_MILLIS = 1000;
  private static final Duration EXIT_FLUSH_TIMEOUT = Duration.ofSeconds(2);

  /** Runs the node until it stops itself, and returns the cause. The process must then exit. */
  @SuppressWarnings("try") // The locks are only held.
  public Throwable runNode() throws IOException {
    ClusterConfig config = directory.readConfig();
    int nodeId = NodeNames.parseName(nodeName);
    NodeAddress address = config.getAddresses().get(nodeId);
    if (address == null) {
      throw new IllegalArgumentException(
          "node " + nodeName + " has no address in " + directory.getConfigFile());
    }
    Path lockFile = directory.path().resolve(NodeNames.formatName(nodeId) + ".lock");
    // Another --data path can lead to the same node directory, so that has a lock of its own.
    try (FileChannel unusedNameLock = lockFile(lockFile);
        FileChannel unusedDirectoryLock =
            lockFile(
                PrivateDirectories.createDirectory(directory.getNodeDirectory(nodeId))
                    .resolve("server-lock"))) {
      return startNode(config, nodeId, address).waitForFailure();
    }
  }

  private FileChannel lockFile(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IllegalArgumentException(
          "node " + nodeName + " is already running: " + file + " is locked");
    }
    return channel;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The periodic tasks run until the process ends.
  private KeyValueNode startNode(ClusterConfig config, int nodeId, NodeAddress address)
      throws IOException {
    AccessToken token = AccessToken.readFile(directory.getTokenFile());
    AccessToken peerKey = AccessToken.readFile(directory.getPeerKeyFile());
    UUID clusterId = ClusterIdentity.getClusterId(config, peerKey);
    Path nodeDirectory = directory.getNodeDirectory(nodeId);
    ClusterIdentity.verifyDirectory(nodeDirectory, clusterId);
    CopyDetector copyDetector = new CopyDetector(nodeDirectory);
    copyDetector.markCopyAsLost();
    TraceRecorder recorder =
        TraceRecorder.startRecorder(
            nodeId,
            config,
            nodeDirectory,
            Objects.requireNonNullElse(traceDirectory, directory.getTraceDirectory()),
            copyDetector.getDiskOrigin());
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> recorder.flushWithTimeout(EXIT_FLUSH_TIMEOUT)));
    copyDetector.renewMarkers();

    EventLoopGroup eventLoops =
        new MultiThreadIoEventLoopGroup(
            Math.min(4, Runtime.getRuntime().availableProcessors()), NioIoHandler.newFactory());
    AddressResolver addresses = new AddressResolver(directory, config);
    MemoryLimits limits = new MemoryLimits(Runtime.getRuntime().maxMemory());
    PeerConnections peers =
        new PeerConnections(
            nodeId,
            peerKey,
            addresses::getAddresses,
            null,
            eventLoops,
            limits.getMessageQueueBytes());
    KeyValueNode node =
        new KeyValueNode(
            clusterId, nodeId, nodeDirectory, config.settings(), limits, recorder, peers);
    HttpApi api = new HttpApi(nodeId, node, addresses, peers::findForwardingProofs);
    RequestAuthenticator authenticator = new RequestAuthenticator(token);
    ClientLimits clientLimits = new ClientLimits(limits.getRequestBytes());
    NodeListener.bindPort(
        new InetSocketAddress(
            Objects.requireNonNullElse(listenHost, address.host()), address.port()),
        eventLoops,
        null,
        (pipeline, onAdmitted) ->
            PeerReceiver.addHandlers(
                pipeline,
                nodeId,
                peerKey,
                node::receiveMessage,
                proofs -> {
                  authenticator.acceptProofs(proofs, pipeline.channel());
                  onAdmitted.run();
                }),
        (pipeline, onAdmitted) ->
            HttpConnection.addHandlers(pipeline, api, authenticator, clientLimits, onAdmitted));

    ScheduledExecutorService timers = Executors.newScheduledThreadPool(4);
    timers.scheduleWithFixedDelay(
        peers::connectToPeers, 0, CONNECT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    timers.scheduleWithFixedDelay(
        addresses::reloadAddresses, 0, RELOAD_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    timers.scheduleWithFixedDelay(() -> renewMarkers(copyDetector, node), 1, 1, TimeUnit.SECONDS);
    LearnerRemover learners = new LearnerRemover(node.getRaftNode());
    timers.scheduleWithFixedDelay(
        () -> learners.removeExpiredLearners(TimeUnit.NANOSECONDS.toMillis(System.nanoTime())),
        1,
        1,
        TimeUnit.SECONDS);

    LoggerFactory.getLogger(NodeProcess.class)
        .info("node {} listens at {}", NodeNames.formatName(nodeId), address.formatUrl());
    return node;
  }

  private static void renewMarkers(CopyDetector copyDetector, KeyValueNode node) {
    try {
      copyDetector.renewMarkers();
    } catch (IOException exception) {
      node.reportFailure(exception);
    }
  }
}
