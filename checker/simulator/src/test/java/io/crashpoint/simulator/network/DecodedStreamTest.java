package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.target.optional.StreamDecoder;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class DecodedStreamTest extends ConnectedNodes {
  @Test
  void decodedMessageIsSentWithItsLastByteAndReceivedWithItsLastWrite() {
    connectNodes("");
    List<Event> events = new ArrayList<>();
    decodeLines(events, () -> false);
    Socket sender = startCall(nodeA, ConnectedNodes::connectToB).getNow(null);
    Socket receiver = startCall(nodeB, listener::accept).getNow(null);

    writeBytes(nodeA, sender, new byte[] {1});
    assertThat(events).isEmpty();
    writeBytes(nodeA, sender, new byte[] {2, '\n'});
    readByte(nodeB, receiver);
    Event.MessageSent sent = (Event.MessageSent) events.get(0);
    assertThat(events).hasSize(1);
    assertThat(cluster.getNetwork().getTraffic().describeReplication(0, 0b10, 0))
        .isEqualTo("heartbeats are unanswered");
    readByte(nodeB, receiver);

    assertThat(events)
        .containsExactly(sent, new Event.MessageReceived(sent.messageId(), 0, sent.message()));
  }

  @Test
  void decodedConnectionWaitsForTheRecovery() {
    connectNodes("");
    AtomicBoolean recovering = new AtomicBoolean(true);
    decodeLines(new ArrayList<>(), recovering::get);
    CompletableFuture<Socket> connect = startCall(nodeA, ConnectedNodes::connectToB);
    assertThat(connect).isNotDone();

    recovering.set(false);
    advanceSeconds(1);

    assertThat(connect).isCompleted();
  }

  private void decodeLines(List<Event> events, BooleanSupplier recovering) {
    DecodedStream.Owner owner =
        new DecodedStream.Owner() {
          @Override
          public StreamDecoder createDecoder(int serverPort, boolean isClient) {
            return bytes ->
                bytes[bytes.length - 1] == '\n'
                    ? List.of(new Message(Message.Kind.HEARTBEAT, 1, 0, 0, false))
                    : List.of();
          }

          @Override
          public boolean isRecovering() {
            return recovering.getAsBoolean();
          }

          @Override
          public void recordMessage(Event event) {
            events.add(event);
          }

          @Override
          public void reportError(RuntimeException error) {
            throw error;
          }
        };
    cluster.getNetwork().getTcp().decodeStreams(0, owner);
    cluster.getNetwork().getTcp().decodeStreams(1, owner);
  }
}
