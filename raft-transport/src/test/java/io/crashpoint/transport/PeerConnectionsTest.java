package io.crashpoint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.AccessToken;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerConnectionsTest {
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  @AfterEach
  void stopEventLoops() {
    eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @ParameterizedTest
  @CsvSource({
    "peer-key, RECEIVER, 1, true",
    "other-key, RECEIVER, 1, false",
    "peer-key, SENDER, 1, false",
    "peer-key, RECEIVER, 2, false"
  })
  void usesConnectionOnlyAfterProofOfListener(
      String keyName,
      PeerProtocol.Role role,
      int receiverId,
      boolean expectedUse,
      @TempDir Path path)
      throws IOException {
    AccessToken peerKey = AccessToken.readOrCreateFile(path.resolve("peer-key"));
    AccessToken listenerKey = AccessToken.readOrCreateFile(path.resolve(keyName));
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      var addresses = Map.of(1, new NodeAddress("127.0.0.1", listener.getLocalPort()));
      var peers = new PeerConnections(0, peerKey, () -> addresses, null, eventLoops, 1 << 20);
      peers.connectToPeers();
      try (Socket socket = listener.accept()) {
        var input = new DataInputStream(socket.getInputStream());
        var output = new DataOutputStream(socket.getOutputStream());
        input.skipNBytes(3 * Integer.BYTES);
        byte[] challenge = PeerProtocol.createChallenge();
        var transcript =
            new PeerProtocol.Transcript(
                0, receiverId, input.readNBytes(challenge.length), challenge);
        writeFrame(output, challenge);
        input.skipNBytes(input.readInt());
        assertThat(peers.findForwardingProofs(1)).isNull();
        writeFrame(output, transcript.computeProof(listenerKey, role));

        assertThat(input.read())
            .as("a keep-alive, or the end of the stream")
            .isEqualTo(expectedUse ? 0 : -1);
        assertThat(peers.findForwardingProofs(1) != null).isEqualTo(expectedUse);
      }
    }
  }

  private static void writeFrame(DataOutputStream output, byte[] frame) throws IOException {
    output.writeInt(frame.length);
    output.write(frame);
  }
}
