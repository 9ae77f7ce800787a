package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.PagePool;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.names.NameCalls;
import io.crashpoint.sandbox.sockets.SimulatedServerSocket;
import io.crashpoint.sandbox.sockets.SimulatedSocket;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.step.StepRunner;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.optional.StreamDecoder;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(cluster.getNetwork().getTraffic().hasSentTo(1, 0)).isTrue();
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
