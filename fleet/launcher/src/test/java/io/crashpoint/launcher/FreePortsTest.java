package io.crashpoint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FreePortsTest {
  @Test
  void keepsPortReservedBeforeAndAfterItsServerRuns() throws IOException {
    int port = FreePorts.reservePorts(1).get(0);
    assertThat(FreePorts.reservePort(port)).isFalse();
    new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
    assertThat(FreePorts.reservePort(port)).isFalse();
  }

  @Test
  void neverProbesPortThatAnotherLauncherReserved() throws Exception {
    int port = FreePorts.reservePorts(1).get(0);
    CompletableFuture<Void> probes =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 10_000).forEach(attempt -> FreePorts.reservePort(port)));
    while (!probes.isDone()) {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
    }
    probes.get();
  }
}
