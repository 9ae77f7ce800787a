package io.crashpoint.fleet.coordinator;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.message.Codec;
import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import io.javalin.http.LengthRequiredResponse;
import io.javalin.http.ServiceUnavailableResponse;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** The uploads of artifacts. They have a memory budget of their own, so they delay no heartbeat. */
final class UploadRoutes {
  private final ArtifactTable artifacts;
  private final Semaphore capacityBytes;

  /**
   * Uploads in progress get {@code maxPendingBytes}, within a quarter of the heap, but at least the
   * size of one.
   */
  UploadRoutes(ArtifactTable artifacts, int maxPendingBytes) {
    this.artifacts = artifacts;
    capacityBytes =
        new Semaphore(
            (int)
                Math.max(
                    CoordinatorClient.MAX_REQUEST_BYTES,
                    Math.min(maxPendingBytes, Runtime.getRuntime().maxMemory() / 4)));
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
    if (!capacityBytes.tryAcquire((int) length)) {
      throw new ServiceUnavailableResponse("too many uploads are in progress");
    }
    try {
      byte[] content = new byte[(int) length];
      new DataInputStream(context.bodyInputStream()).readFully(content);
      context.result(Codec.encodeValue(saver.apply(content)));
    } finally {
      capacityBytes.release((int) length);
    }
  }
}
