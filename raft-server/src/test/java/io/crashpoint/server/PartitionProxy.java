package io.crashpoint.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Listens at each node's configured address and forwards to {@link #NODE_HOST}, where the node
 * listens. It closes the peer connections that cross a partition; HTTP always passes.
 */
final class PartitionProxy implements AutoCloseable {
  static final String NODE_HOST = "127.0.0.2";

  /** A peer's hello frame: length, protocol version and sender id. */
  private static final int HELLO_BYTES = 3 * Integer.BYTES;

  private record PeerConnection(int senderId, int receiverId, Socket socket) {}

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final List<PeerConnection> connections = new ArrayList<>();
  private Set<Integer> separatedNodes = Set.of();

  void addNode(int nodeId, int port) throws IOException {
    ServerSocket listener = new ServerSocket(port, 0, InetAddress.getByName("127.0.0.1"));
    listeners.add(listener);
    threads.execute(
        () -> {
          try {
            while (true) {
              Socket socket = listener.accept();
              threads.execute(() -> forwardConnection(socket, nodeId, port));
            }
          } catch (IOException exception) {
            // The proxy was closed.
          }
        });
  }

  /** Separates {@code nodeIds} from all other nodes; without arguments, heals the network. */
  synchronized void separateNodes(Integer... nodeIds) throws IOException {
    separatedNodes = Set.of(nodeIds);
    for (PeerConnection connection : connections) {
      closeIfSeparated(connection);
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    threads.shutdown();
  }

  private synchronized void addConnection(PeerConnection connection) throws IOException {
    connections.add(connection);
    closeIfSeparated(connection);
  }

  private void closeIfSeparated(PeerConnection connection) throws IOException {
    if (separatedNodes.contains(connection.senderId())
        != separatedNodes.contains(connection.receiverId())) {
      connection.socket().close();
    }
  }

  private void forwardConnection(Socket sender, int receiverId, int port) {
    try (sender;
        Socket receiver = new Socket(NODE_HOST, port)) {
      byte[] hello = sender.getInputStream().readNBytes(HELLO_BYTES);
      if (hello.length == HELLO_BYTES && hello[0] == 0) {
        int senderId = ByteBuffer.wrap(hello).getInt(2 * Integer.BYTES);
        addConnection(new PeerConnection(senderId, receiverId, sender));
      }
      receiver.getOutputStream().write(hello);
      threads.execute(() -> copyBytes(receiver, sender));
      copyBytes(sender, receiver);
    } catch (IOException exception) {
      // The node is down, which the sender learns from its closed connection.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (target) {
      target.setTcpNoDelay(true);
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException exception) {
      // One end or a partition closed the connection.
    }
  }
}
