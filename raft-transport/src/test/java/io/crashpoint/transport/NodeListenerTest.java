package io.crashpoint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.FreePorts;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeListenerTest {
  @Test
  void closesOldestSilentConnectionAndKeepsAdmittedOne() throws Exception {
    EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    int port = FreePorts.reservePorts(1).get(0);
    CompletableFuture<Channel> admitted = new CompletableFuture<>();
    NodeListener.Protocol protocol =
        (pipeline, onAdmitted) -> {
          onAdmitted.run();
          admitted.complete(pipeline.channel());
        };
    List<Socket> sockets = new ArrayList<>();
    try {
      NodeListener.bindPort(
          new InetSocketAddress("127.0.0.1", port), eventLoops, null, protocol, protocol);
      sockets.add(new Socket("127.0.0.1", port));
      sockets.get(0).getOutputStream().write('G');
      Channel admittedChannel = admitted.get(60, TimeUnit.SECONDS);
      for (int count = 0; count <= NodeListener.MAX_PENDING_COUNT; count++) {
        sockets.add(new Socket("127.0.0.1", port));
      }
      sockets.get(1).setSoTimeout(30_000);
      assertThat(sockets.get(1).getInputStream().read()).isEqualTo(-1);
      assertThat(admittedChannel.isOpen()).isTrue();
    } finally {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
