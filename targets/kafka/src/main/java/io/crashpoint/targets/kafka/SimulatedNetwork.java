package io.crashpoint.targets.kafka;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchSnapshotResponseData;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.UnalignedFileRecords;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.NetworkChannel;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.raft.RaftUtil;
import org.apache.kafka.server.common.KRaftVersion;

/** Carries Kafka's requests and responses, in their wire format, over the simulated network. */
final class SimulatedNetwork implements NetworkChannel {
  private final NodeEnvironment environment;
  private final Runnable beforeSend;
  private int correlationId;

  /** By receiver, the time in milliseconds from which a response may be delayed again. */
  private final Map<Integer, Long> nextDelayTimes = new HashMap<>();

  /** What the bootstrap address resolves to: the first voters and every node that has called. */
  private long bootstrapNodes;

  /**
   * A request in flight. It stands for a connection: its response can complete only {@code future},
   * which a later incarnation of the sender does not hold.
   */
  private record Request(
      SimulatedNetwork sender,
      RaftRequest.Outbound header,
      ByteBuffer bytes,
      CompletableFuture<RaftResponse.Inbound> future) {}

  private record Response(Request request, ByteBuffer bytes) {}

  SimulatedNetwork(NodeEnvironment environment, long bootstrapNodes, Runnable beforeSend) {
    this.environment = environment;
    this.bootstrapNodes = bootstrapNodes;
    this.beforeSend = beforeSend;
  }

  @Override
  public int newCorrelationId() {
    return correlationId++;
  }

  @Override
  public ListenerName listenerName() {
    return Replicas.LISTENER;
  }

  @Override
  public void close() {}

  @Override
  public CompletionStage<RaftResponse.Inbound> send(RaftRequest.Outbound outbound) {
    Request request =
        new Request(this, outbound, encode(outbound.data()), new CompletableFuture<>());
    int receiver =
        outbound.destination().id() < 0 ? chooseBootstrapNode() : outbound.destination().id();
    if (receiver != NodeSet.NO_NODE) {
      beforeSend.run();
      environment.sendMessage(receiver, request, MessageDecoder.decodeRequest(outbound.data()));
    }
    if (environment.getSettings().isLibraryEnabled(KafkaSettings.DISCONNECTS)) {
      // NetworkClient closes a connection at the request timeout.
      long timeoutMillis = environment.getSettings().electionTimeoutMillis();
      environment
          .getProtocolExecutor()
          .schedule(() -> disconnectRequest(request), timeoutMillis - 1);
    }
    return request.future;
  }

  /** Completes a pending {@code request} as {@code KafkaNetworkChannel} does. */
  private static void disconnectRequest(Request request) {
    if (!request.future.isDone()) {
      RaftRequest.Outbound header = request.header;
      ApiMessage error =
          RaftUtil.errorResponse(
              ApiKeys.forId(header.data().apiKey()), Errors.BROKER_NOT_AVAILABLE);
      request.future.complete(
          new RaftResponse.Inbound(header.correlationId(), error, header.destination()));
    }
  }

  void receiveMessage(int sender, Object payload, KafkaRaftClient<?> client) {
    bootstrapNodes |= NodeSet.createSingleton(sender);
    if (payload instanceof Request request) {
      receiveRequest(sender, request, client);
    } else if (payload instanceof Response response && response.request.sender == this) {
      RaftRequest.Outbound header = response.request.header;
      ApiMessage data = decode(getType(header.data()).newResponse(), response.bytes);
      response.request.future.complete(
          new RaftResponse.Inbound(header.correlationId(), data, header.destination()));
    }
  }

  private void receiveRequest(int sender, Request request, KafkaRaftClient<?> client) {
    ApiMessage data = decode(getType(request.header.data()).newRequest(), request.bytes);
    if (data instanceof ApiVersionsRequestData) {
      // The server around the client answers this request.
      ApiVersionsResponseData response = new ApiVersionsResponseData();
      response
          .supportedFeatures()
          .add(
              new ApiVersionsResponseData.SupportedFeatureKey()
                  .setName(KRaftVersion.FEATURE_NAME)
                  .setMinVersion(Replicas.KRAFT_VERSIONS.min())
                  .setMaxVersion(Replicas.KRAFT_VERSIONS.max()));
      sendResponse(sender, request, response);
      return;
    }
    submitRequest(client, data)
        .thenAccept(response -> queueResponse(sender, request, response.data()))
        .exceptionally(
            failure -> {
              if (environment.getSettings().isLibraryEnabled(KafkaSettings.STOP_AT_REQUEST_ERROR)) {
                environment.getObserver().reportFailure(failure);
              } else {
                sendResponse(
                    sender,
                    request,
                    RaftUtil.errorResponse(
                        ApiKeys.forId(data.apiKey()), Errors.UNKNOWN_SERVER_ERROR));
              }
              return null;
            });
  }

  /** Queues {@code request} for the next poll of {@code client}. */
  CompletionStage<RaftResponse.Outbound> submitRequest(
      KafkaRaftClient<?> client, ApiMessage request) {
    return client.handle(
        new RaftRequest.Inbound(
            Replicas.LISTENER,
            0,
            request.highestSupportedVersion(),
            request,
            Time.SYSTEM.milliseconds()));
  }

  /**
   * A network thread sends records straight from their file, which the client may have truncated
   * and rewritten since it answered. Delays for one receiver are a heartbeat interval apart, so
   * that it still catches up in time.
   */
  private void queueResponse(int receiver, Request request, ApiMessage response) {
    int maxDelayMillis =
        Math.toIntExact(
            TimeUnit.NANOSECONDS.toMillis(
                environment.getSettings().getLibraryDelayNanos(KafkaSettings.FILE_SEND_DELAY)));
    if (maxDelayMillis > 0
        && response instanceof FetchResponseData fetch
        && fetch.responses().get(0).partitions().get(0).records() instanceof FileRecords file
        && file.sizeInBytes() > 0
        && environment.getTimeMillis() >= nextDelayTimes.getOrDefault(receiver, Long.MIN_VALUE)) {
      int delayMillis = environment.getRandom().nextInt(maxDelayMillis + 1);
      nextDelayTimes.put(
          receiver,
          environment.getTimeMillis()
              + delayMillis
              + environment.getSettings().heartbeatIntervalMillis());
      environment
          .getProtocolExecutor()
          .schedule(() -> sendResponse(receiver, request, response), delayMillis);
    } else {
      sendResponse(receiver, request, response);
    }
  }

  /** A {@code response} that cannot be serialized throws. */
  private void sendResponse(int receiver, Request request, ApiMessage response) {
    try {
      loadFileRecords(response);
    } catch (IOException exception) {
      // The server closes the connection and carries on, so the request times out.
      return;
    }
    beforeSend.run();
    environment.sendMessage(
        receiver,
        new Response(request, encode(response)),
        MessageDecoder.decodeResponse(request.header.data(), response));
  }

  /** A real server sends these bytes straight from the file. */
  private static void loadFileRecords(ApiMessage response) throws IOException {
    if (response instanceof FetchResponseData fetch) {
      FetchResponseData.PartitionData partition = fetch.responses().get(0).partitions().get(0);
      if (partition.records() instanceof FileRecords file) {
        partition.setRecords(readRecords(file, "start"));
      }
    } else if (response instanceof FetchSnapshotResponseData fetch) {
      FetchSnapshotResponseData.PartitionSnapshot partition =
          fetch.topics().get(0).partitions().get(0);
      if (partition.unalignedRecords() instanceof UnalignedFileRecords file) {
        partition.setUnalignedRecords(readRecords(file, "position"));
      }
    }
  }

  /** Reads a slice of a file, whose {@code channel} field and {@code offsetField} are private. */
  private static MemoryRecords readRecords(BaseRecords slice, String offsetField)
      throws IOException {
    FileChannel channel =
        (FileChannel) KafkaSettings.readPrivateField(slice.getClass(), "channel", slice);
    Number offset = (Number) KafkaSettings.readPrivateField(slice.getClass(), offsetField, slice);
    ByteBuffer buffer = ByteBuffer.allocate(slice.sizeInBytes());
    Utils.readFullyOrFail(channel, buffer, offset.longValue(), "records");
    return MemoryRecords.readableRecords(buffer.flip());
  }

  private int chooseBootstrapNode() {
    int[] nodes =
        NodeSet.toArray(bootstrapNodes & ~NodeSet.createSingleton(environment.getNodeId()));
    return nodes.length == 0
        ? NodeSet.NO_NODE
        : nodes[environment.getRandom().nextInt(nodes.length)];
  }

  private static ApiMessageType getType(ApiMessage message) {
    return ApiMessageType.fromApiKey(message.apiKey());
  }

  private static ByteBuffer encode(ApiMessage message) {
    return MessageUtil.toByteBufferAccessor(message, message.highestSupportedVersion()).buffer();
  }

  private static ApiMessage decode(ApiMessage message, ByteBuffer bytes) {
    message.read(new ByteBufferAccessor(bytes.duplicate()), message.highestSupportedVersion());
    return message;
  }
}
