package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Message;
import org.junit.jupiter.api.Test;

class TrafficLogTest {
  @Test
  void aNodeThatSendsAppendsIsTheLeaderEvenWithoutItsClaim() {
    TrafficLog traffic = new TrafficLog(3);
    assertThat(traffic.describeElections(0b100, 0b111, 0))
        .isEqualTo("no node with the newest log campaigns");

    traffic.recordPacket(
        new Packet(1, 0, 2, 0, "", new Message(Message.Kind.APPEND_REQUEST, 5, 0, 0, false)), 1);

    assertThat(traffic.describeElections(0b100, 0b111, 0)).isEqualTo("appends are unanswered");
  }
}
