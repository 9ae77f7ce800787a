package io.crashpoint.targets.jgroups;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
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
import org.jgroups.protocols.raft.RaftHeader;
import org.jgroups.stack.IpAddress;
import org.jgroups.util.Bits;
import org.jgroups.util.ByteArrayDataInputStream;
import org.jgroups.util.ByteArrayDataOutputStream;
import org.jgroups.util.Util;

/** Sends JGroups' datagrams over the simulated network, in place of UDP. It opens no socket. */
final class SimulatedTransport extends TP {
  /** A datagram starts with a version and flags. */
  private static final int PREFIX_BYTES = Short.BYTES + 1;

  // The classes of these two headers are in different packages in different releases.
  private static final short VOTE_REQUEST_ID = 3000;
  private static final short VOTE_RESPONSE_ID = 3001;

  private final NodeEnvironment environment;
  private final ObservedRaft raft;

  /**
   * In a release without learners, an operator starts a member only after it was added. Until then
   * its transport is disabled, so a payload ends with a flag: the sender lists the receiver.
   */
  private boolean listedByPeer;

  SimulatedTransport(NodeEnvironment environment, ObservedRaft raft) {
    this.environment = environment;
    this.raft = raft;
    setBundlerType("no-bundler");
    useVirtualThreads(false);
  }

  static PhysicalAddress createAddress(int node) {
    return new IpAddress(InetAddress.getLoopbackAddress(), node + 1);
  }

  void receivePayload(int sender, byte[] payload) {
    int length = payload.length - 1;
    listedByPeer |= payload[length] != 0;
    if (isEnabled()) {
      receive(createAddress(sender), payload, 0, length);
    }
  }

  private boolean isEnabled() {
    return raft.recovered && (listedByPeer || !raft.awaitingAddition);
  }

  @Override
  public boolean supportsMulticasting() {
    return true;
  }

  @Override
  public void sendUnicast(PhysicalAddress receiver, byte[] data, int offset, int length)
      throws IOException, ClassNotFoundException {
    if (isEnabled()) {
      int node = ((IpAddress) receiver).getPort() - 1;
      byte[] payload = Arrays.copyOfRange(data, offset, offset + length + 1);
      payload[length] = (byte) (raft.members().contains(NodeSet.formatNode(node)) ? 1 : 0);
      environment.sendMessage(node, payload, decodeDatagram(payload));
    }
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
      if (header instanceof RaftHeader request && header.getMagicId() == VOTE_REQUEST_ID) {
        return new Message(Kind.VOTE_REQUEST, request.currTerm(), 0, 0, false);
      } else if (header instanceof RaftHeader response && header.getMagicId() == VOTE_RESPONSE_ID) {
        ByteArrayDataInputStream fields = readAfterTerm(response);
        long lastTerm = Bits.readLongCompressed(fields);
        long lastIndex = Bits.readLongCompressed(fields);
        return new Message(Kind.VOTE_RESPONSE, response.currTerm(), lastIndex, lastTerm, true);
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
