package com.example.adapter;

import com.example.replica.Entry;
import com.example.replica.Host;
import com.example.replica.Packet;
import com.example.replica.Replica;
import com.example.replica.StateFile;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.RecoveredState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One incarnation: forwards the harness's calls, and reports the library's progress as claims. */
final class ReplicaNode implements TargetNode, Host {
  private final NodeEnvironment environment;
  private final NodeObserver observer;
  private final Replica replica;
  private final Map<Long, OperationCallback> callbacksByCommandHash = new HashMap<>();

  ReplicaNode(NodeEnvironment environment, long voters) throws IOException {
    this.environment = environment;
    observer = environment.getObserver();
    NodeSettings settings = environment.getSettings();
    StateFile state =
        new StateFile(environment.getDataDirectory(), settings.isLibraryEnabled("sync_directory"));
    observer.reportRecovered(convertState(state, voters));
    replica =
        new Replica(
            environment.getNodeId(),
            Long.bitCount(voters),
            settings.heartbeatIntervalMillis(),
            state,
            this,
            environment.getRandom());
    replica.startReplica();
  }

  private RecoveredState convertState(StateFile state, long voters) {
    List<LogEntry> entries = new ArrayList<>();
    state.getEntries().forEach(entry -> entries.add(convertEntry(entries.size() + 1, entry)));
    int lastIndex = state.getLastIndex();
    return new RecoveredState(
        state.getTerm(),
        state.getVotedFor(),
        /* snapshot= */ null,
        /* logStartIndex= */ 1,
        entries,
        lastIndex,
        state.getTermAt(lastIndex),
        /* commitIndex= */ 0,
        new Configuration(voters, 0, 0),
        environment.getStateMachine().getDigest());
  }

  private static LogEntry convertEntry(int index, Entry entry) {
    long commandHash = entry.command().length == 0 ? 0 : Digests.hashCommand(entry.command());
    return new LogEntry(index, entry.term(), commandHash, null);
  }

  private static Message convertPacket(Packet packet) {
    long term = packet.term();
    if (packet instanceof Packet.VoteRequest request) {
      return new Message(Kind.VOTE_REQUEST, term, request.lastIndex(), request.lastTerm(), false);
    } else if (packet instanceof Packet.VoteResponse response) {
      return new Message(Kind.VOTE_RESPONSE, term, 0, 0, response.granted());
    } else if (packet instanceof Packet.AppendResponse response) {
      return new Message(Kind.APPEND_RESPONSE, term, response.index(), 0, response.success());
    }
    Packet.AppendRequest request = (Packet.AppendRequest) packet;
    return request.entries().isEmpty()
        ? new Message(Kind.HEARTBEAT, term, 0, 0, false)
        : new Message(
            Kind.APPEND_REQUEST,
            term,
            request.previousIndex() + request.entries().size(),
            0,
            false);
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    replica.receivePacket(sender, (Packet) payload);
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    long commandHash = Digests.hashCommand(command);
    callbacksByCommandHash.put(commandHash, callback);
    if (!replica.proposeCommand(command)) {
      callbacksByCommandHash.remove(commandHash).onFailure();
    }
  }

  @Override
  public void sendPacket(int receiver, Packet packet) {
    environment.sendMessage(receiver, packet, convertPacket(packet));
  }

  @Override
  public void scheduleTask(Runnable task, long delayMillis) {
    environment.getProtocolExecutor().schedule(task, delayMillis);
  }

  @Override
  public void onEntryAppended(int index, Entry entry, long previousTerm) {
    observer.reportClaim(new Event.EntryAppended(convertEntry(index, entry), previousTerm));
  }

  @Override
  public void onLogTruncated(int firstRemovedIndex) {
    observer.reportClaim(new Event.LogTruncated(firstRemovedIndex));
  }

  @Override
  public void onStateSaved(StateFile state) {
    int lastIndex = state.getLastIndex();
    observer.reportClaim(new Event.VoteDurable(state.getTerm(), state.getVotedFor()));
    observer.reportClaim(new Event.LogDurable(lastIndex, state.getTermAt(lastIndex)));
  }

  @Override
  public void onLeadershipChanged(boolean leading, long term) {
    observer.reportClaim(leading ? new Event.BecameLeader(term) : new Event.SteppedDown());
  }

  @Override
  public void onEntryCommitted(int index, Entry entry) {
    observer.reportClaim(new Event.Committed(index));
    if (entry.command().length > 0) {
      environment.getStateMachine().applyCommand(index, entry.command());
      OperationCallback callback =
          callbacksByCommandHash.remove(Digests.hashCommand(entry.command()));
      if (callback != null) {
        callback.onSuccess(index);
      }
    }
  }

  @Override
  public void requestRead(OperationCallback callback) {
    callback.onFailure();
  }

  // The library has none of the following features, and a request may be ignored.

  @Override
  public void changeVoters(long voters) {}

  @Override
  public void requestSnapshot() {}

  @Override
  public void transferLeadership(int successor) {}
}
