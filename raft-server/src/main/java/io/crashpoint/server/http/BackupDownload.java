package io.crashpoint.server.http;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.transport.NodeAddress;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** The client of {@link BackupEndpoints}: the bytes of one new backup. */
public final class BackupDownload extends InputStream {
  private static final Duration TIMEOUT = Duration.ofSeconds(100);

  /** The node failed or refused. Another attempt may succeed, unlike after a local I/O error. */
  public static final class NodeException extends IOException {
    private static final long serialVersionUID = 1;

    NodeException(String message) {
      super(message);
    }
  }

  private final ApiClient client;
  private final String backupUrl;
  private InputStream chunk = InputStream.nullInputStream();
  private long nextOffset;
  private boolean ended;

  /** Makes the leader at {@code address} take a backup. */
  public BackupDownload(ApiClient client, NodeAddress address) throws IOException {
    this.client = client;
    String url = address.formatUrl() + BackupEndpoints.PATH;
    backupUrl =
        url + "/" + new ObjectMapper().readTree(sendRequest("POST", url)).path("id").asText();
  }

  @Override
  public int read() throws IOException {
    return getChunk().read();
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    return getChunk().read(bytes, offset, length);
  }

  private InputStream getChunk() throws IOException {
    if (!ended && chunk.available() == 0) {
      byte[] bytes = sendRequest("GET", backupUrl + "/" + nextOffset);
      chunk = new ByteArrayInputStream(bytes);
      nextOffset += bytes.length;
      ended = bytes.length < BackupEndpoints.CHUNK_BYTES;
    }
    return chunk;
  }

  private byte[] sendRequest(String method, String url) throws IOException {
    HttpResponse<byte[]> response;
    try {
      response =
          client.sendRequest(method, url, "", TIMEOUT, HttpResponse.BodyHandlers.ofByteArray());
    } catch (IOException exception) {
      throw new NodeException(method + " " + url + " failed: " + exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException(method + " " + url + " was interrupted", exception);
    }
    if (response.statusCode() != 200) {
      throw new NodeException(
          method
              + " "
              + url
              + " returned "
              + response.statusCode()
              + " "
              + new String(response.body(), StandardCharsets.UTF_8).strip());
    }
    return response.body();
  }
}
