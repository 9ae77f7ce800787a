package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.target.ForwardingTarget;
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

  /** The setting allows 16 MB in one chunk, for which the budget would charge 32,000 units. */
  @Test
  void smallChunkIsNotChargedByTheSetting() {
    Message chunk = new Message(Message.Kind.SNAPSHOT_CHUNK, 1, 1, 1, false);
    ForwardingTarget target =
        new ForwardingTarget(TARGET.getTarget()) {
          @Override
          public StreamDecoder.Factory getStreamDecoders() {
            return (serverPort, isClient) -> bytes -> List.of(chunk);
          }
        };
    Scenario small = FakeRuns.createScenario("steps: [settle]");
    connectNodes(
        TARGET.withTarget(target),
        small.withSettings(
            small
                .settings()
                .withValue(ClusterSettings.SNAPSHOT_BYTES, 16_000_000L)
                .withValue(ClusterSettings.SNAPSHOT_CHUNK_BYTES, 16_000_000L)));
    long initialWork = context.queue().getWork();

    assertThat(writeBytes(nodeA, client, new byte[1_000])).isCompleted();

    assertThat(context.queue().getWork() - initialWork).isLessThan(1_000);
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
          public void measureChunk(int receiver, long maxBytes) {}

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
