package io.crashpoint.targets.jgroups;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Arrays;
import org.jgroups.Header;
import org.jgroups.PhysicalAddress;
import org.jgroups.protocols.TP;
import org.jgroups.protocols.raft.AppendEntriesRequest;
import org.jgroups.protocols.raft.AppendEntriesResponse;
import org.jgroups.protocols.raft.AppendResult;
import org.jgroups.protocols.raft.InstallSnapshotRequest;
import org.jgroups.protocols.raft.LogEntries;
import org.jgroups.protocols.raft.election.VoteRequest;
import org.jgroups.protocols.raft.election.VoteResponse;
import org.jgroups.stack.IpAddress;
import org.jgroups.util.Bits;
import org.jgroups.util.ByteArrayDataInputStream;
import org.jgroups.util.ByteArrayDataOutputStream;
import org.jgroups.util.Util;

/** Sends JGroups' datagrams over the simulated network, in place of UDP. It opens no socket. */
final class SimulatedTransport extends TP {
  /** A datagram starts with a version and flags. */
  private static final int PREFIX_BYTES = Short.BYTES + 1;

  private final NodeEnvironment environment;

  SimulatedTransport(NodeEnvironment environment) {
    this.environment = environment;
    setBundlerType("no-bundler");
    useVirtualThreads(false);
  }

  static PhysicalAddress createAddress(int node) {
    return new IpAddress(InetAddress.getLoopbackAddress(), node + 1);
  }

  @Override
  public boolean supportsMulticasting() {
    return true;
  }

  @Override
  public void sendUnicast(PhysicalAddress receiver, byte[] data, int offset, int length)
      throws IOException, ClassNotFoundException {
    byte[] datagram = Arrays.copyOfRange(data, offset, offset + length);
    environment.sendMessage(
        ((IpAddress) receiver).getPort() - 1, datagram, decodeDatagram(datagram));
  }

  @Override
  protected void sendToAll(byte[] data, int offset, int length)
      throws IOException, ClassNotFoundException {
    for (int node : environment.getNodeIds()) {
      if (node != environment.getNodeId()) {
        sendUnicast(createAddress(node), data, offset, length);
      }
    }
  }

  @Override
  public String getInfo() {
    return "simulated";
  }

  @Override
  protected PhysicalAddress getPhysicalAddress() {
    return createAddress(environment.getNodeId());
  }

  /** The headers have few getters, so their fields are read from their wire format. */
  private static Message decodeDatagram(byte[] datagram)
      throws IOException, ClassNotFoundException {
    org.jgroups.Message message =
        Util.readMessage(
            new ByteArrayDataInputStream(datagram, PREFIX_BYTES, datagram.length - PREFIX_BYTES));
    for (Header header : message.getHeaders().values()) {
      if (header instanceof VoteRequest request) {
        return new Message(Kind.VOTE_REQUEST, request.currTerm(), 0, 0, false);
      } else if (header instanceof VoteResponse response) {
        return new Message(Kind.VOTE_RESPONSE, response.currTerm(), 0, 0, true);
      } else if (header instanceof InstallSnapshotRequest request) {
        return new Message(Kind.SNAPSHOT_CHUNK, request.currTerm(), 0, 0, false);
      } else if (header instanceof AppendEntriesRequest request) {
        LogEntries entries = message.getObject();
        if (entries == null || entries.size() == 0) {
          return new Message(Kind.HEARTBEAT, request.currTerm(), 0, 0, false);
        }
        ByteArrayDataInputStream fields = readAfterTerm(request);
        Util.readAddress(fields);
        Bits.readLongCompressed(fields); // The term of the first entry.
        long previousIndex = Bits.readLongCompressed(fields);
        return new Message(
            Kind.APPEND_REQUEST, request.currTerm(), previousIndex + entries.size(), 0, false);
      } else if (header instanceof AppendEntriesResponse response) {
        AppendResult result = Util.readStreamable(AppendResult::new, readAfterTerm(response));
        return new Message(
            Kind.APPEND_RESPONSE, response.currTerm(), result.index(), 0, result.success());
      }
    }
    return new Message(Kind.OTHER, 0, 0, 0, false);
  }

  private static ByteArrayDataInputStream readAfterTerm(Header header) throws IOException {
    ByteArrayDataOutputStream output = new ByteArrayDataOutputStream();
    header.writeTo(output);
    ByteArrayDataInputStream input =
        new ByteArrayDataInputStream(output.buffer(), 0, output.position());
    Bits.readLongCompressed(input);
    return input;
  }
}
