package io.crashpoint.fleet.coordinator;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.message.Codec;
import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.LengthRequiredResponse;
import io.javalin.http.ServiceUnavailableResponse;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * The uploads of artifacts, and the memory budget of all request bodies but the exchanges. So they
 * delay no heartbeat.
 */
final class UploadRoutes {
  /** The heap that a decoded request may need for each of its bytes. */
  private static final int DECODED_SIZE_FACTOR = 16;

  private static final int MAX_PART_LIST_BYTES = 8 << 10;

  private final ArtifactTable artifacts;
  private final int maxBytes;
  private final Semaphore capacityBytes;

  /**
   * Uploads in progress get {@code maxPendingBytes}, within a quarter of the heap, but at least the
   * size of one.
   */
  UploadRoutes(ArtifactTable artifacts, int maxPendingBytes) {
    this.artifacts = artifacts;
    maxBytes =
        (int)
            Math.max(
                CoordinatorClient.MAX_REQUEST_BYTES,
                Math.min(maxPendingBytes, Runtime.getRuntime().maxMemory() / 4));
    capacityBytes = new Semaphore(maxBytes);
  }

  /** Returns {@code handler}, which decodes its request's body, within the budget. */
  Handler limitMemory(Handler handler) {
    return context -> {
      long length = context.req().getContentLengthLong();
      // Codec bounds the values of any request. The whole budget would rarely be free.
      int byteCount =
          (int)
              Math.min(
                  maxBytes / 2,
                  DECODED_SIZE_FACTOR * (length < 0 ? maxBytes : Math.min(maxBytes, length)));
      reserveBytes(byteCount);
      try {
        handler.handle(context);
      } finally {
        capacityBytes.release(byteCount);
      }
    };
  }

  private void reserveBytes(int byteCount) {
    if (!capacityBytes.tryAcquire(byteCount)) {
      throw new ServiceUnavailableResponse("too many uploads are in progress");
    }
  }

  /** Holds one part at a time. */
  void joinParts(Context context) {
    if (context.contentLength() < 0 || context.contentLength() > MAX_PART_LIST_BYTES) {
      throw new ContentTooLargeResponse(
          "a list of parts needs a Content-Length of at most " + MAX_PART_LIST_BYTES);
    }
    reserveBytes(ArtifactTable.PART_BYTES);
    try {
      context.result(
          Codec.encodeValue(
              artifacts.joinParts(
                  List.of(Codec.decodeRequest(context.bodyAsBytes(), String[].class)))));
    } finally {
      capacityBytes.release(ArtifactTable.PART_BYTES);
    }
  }

  void renewArtifact(Context context) {
    context.result(Codec.encodeValue(artifacts.renewArtifact(context.pathParam("hash"))));
  }

  void saveArtifact(Context context) throws IOException {
    receiveUpload(context, artifacts::saveArtifact);
  }

  void saveCampaignArtifact(Context context) throws IOException {
    receiveUpload(context, content -> artifacts.saveArtifact(context.pathParam("id"), content));
  }

  private void receiveUpload(Context context, Function<byte[], String> saver) throws IOException {
    long length = context.req().getContentLengthLong();
    if (length < 0) {
      throw new LengthRequiredResponse("an upload needs a Content-Length");
    }
    if (length > CoordinatorClient.MAX_REQUEST_BYTES) {
      throw new ContentTooLargeResponse(
          "an upload has at most " + CoordinatorClient.MAX_REQUEST_BYTES + " bytes");
    }
    reserveBytes((int) length);
    try {
      byte[] content = new byte[(int) length];
      new DataInputStream(context.bodyInputStream()).readFully(content);
      context.result(Codec.encodeValue(saver.apply(content)));
    } finally {
      capacityBytes.release((int) length);
    }
  }
}
