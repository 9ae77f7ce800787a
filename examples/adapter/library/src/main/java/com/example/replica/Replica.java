package com.example.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/** A minimal Raft with fixed voters and no snapshots. One thread makes every call. */
public final class Replica {
  private final int id;
  private final int voterCount;
  private final long heartbeatMillis;
  private final StateFile state;
  private final Host host;
  private final Random random;
  private final BitSet votes = new BitSet();
  private final int[] nextIndexes;
  private final int[] matchIndexes;
  private boolean leading;
  private int commitIndex;
  private int ticksUntilElection;

  public Replica(
      int id, int voterCount, long heartbeatMillis, StateFile state, Host host, Random random) {
    this.id = id;
    this.voterCount = voterCount;
    this.heartbeatMillis = heartbeatMillis;
    this.state = state;
    this.host = host;
    this.random = random;
    nextIndexes = new int[voterCount];
    matchIndexes = new int[voterCount];
  }

  /** Saves first: after a process kill, the file that was just read may not be durable yet. */
  public void startReplica() {
    saveState();
    resetElectionTimer();
    host.scheduleTask(this::runTick, heartbeatMillis);
  }

  /** Returns whether this replica leads; if so, {@code command} is now its last entry. */
  public boolean proposeCommand(byte[] command) {
    if (leading) {
      appendEntry(new Entry(state.term, command));
      saveState();
      matchIndexes[id] = state.getLastIndex();
      replicateLog();
    }
    return leading;
  }

  public void receivePacket(int sender, Packet packet) {
    if (packet.term() > state.term) {
      enterTerm(packet.term(), -1);
    }
    if (packet instanceof Packet.VoteRequest request) {
      handleVoteRequest(sender, request);
    } else if (packet instanceof Packet.AppendRequest request) {
      handleAppendRequest(sender, request);
    } else if (packet.term() < state.term) {
      return;
    } else if (packet instanceof Packet.VoteResponse response && response.granted()) {
      countVote(sender);
    } else if (packet instanceof Packet.AppendResponse response && leading) {
      handleAppendResponse(sender, response);
    }
  }

  private void runTick() {
    host.scheduleTask(this::runTick, heartbeatMillis);
    if (leading) {
      replicateLog();
    } else if (id < voterCount && --ticksUntilElection <= 0) {
      resetElectionTimer();
      enterTerm(state.term + 1, id);
      int lastIndex = state.getLastIndex();
      for (int peer = 0; peer < voterCount; peer++) {
        if (peer != id) {
          host.sendPacket(
              peer, new Packet.VoteRequest(state.term, lastIndex, state.getTermAt(lastIndex)));
        }
      }
      votes.set(id);
      countVote(id);
    }
  }

  private void enterTerm(long term, int votedFor) {
    if (leading) {
      leading = false;
      host.onLeadershipChanged(false, term);
    }
    votes.clear();
    state.term = term;
    state.votedFor = votedFor;
    saveState();
  }

  private void handleVoteRequest(int candidate, Packet.VoteRequest request) {
    long lastTerm = state.getTermAt(state.getLastIndex());
    boolean upToDate =
        request.lastTerm() > lastTerm
            || (request.lastTerm() == lastTerm && request.lastIndex() >= state.getLastIndex());
    boolean granted =
        request.term() == state.term
            && upToDate
            && (state.votedFor == -1 || state.votedFor == candidate);
    if (granted) {
      state.votedFor = candidate;
      saveState();
      resetElectionTimer();
    }
    host.sendPacket(candidate, new Packet.VoteResponse(state.term, granted));
  }

  /** Only the incarnation that requested the votes, and so holds its own, counts them. */
  private void countVote(int voter) {
    votes.set(voter);
    if (!leading && votes.get(id) && 2 * votes.cardinality() > voterCount) {
      leading = true;
      host.onLeadershipChanged(true, state.term);
      Arrays.fill(nextIndexes, state.getLastIndex() + 1);
      Arrays.fill(matchIndexes, 0);
      proposeCommand(new byte[0]);
    }
  }

  private void replicateLog() {
    for (int peer = 0; peer < voterCount; peer++) {
      if (peer != id) {
        int previousIndex = nextIndexes[peer] - 1;
        List<Entry> entries =
            List.copyOf(state.entries.subList(previousIndex, state.getLastIndex()));
        host.sendPacket(
            peer,
            new Packet.AppendRequest(
                state.term, previousIndex, state.getTermAt(previousIndex), entries, commitIndex));
      }
    }
    commitMatchedEntries();
  }

  private void handleAppendRequest(int leader, Packet.AppendRequest request) {
    int index = request.previousIndex();
    if (request.term() == state.term) {
      resetElectionTimer();
    }
    if (request.term() < state.term
        || index > state.getLastIndex()
        || state.getTermAt(index) != request.previousTerm()) {
      host.sendPacket(leader, new Packet.AppendResponse(state.term, false, commitIndex));
      return;
    }
    boolean appended = false;
    for (Entry entry : request.entries()) {
      index++;
      if (index <= state.getLastIndex() && state.getTermAt(index) != entry.term()) {
        host.onLogTruncated(index);
        state.entries.subList(index - 1, state.getLastIndex()).clear();
      }
      if (index > state.getLastIndex()) {
        appendEntry(entry);
        appended = true;
      }
    }
    if (appended) {
      saveState();
    }
    commitEntries(Math.min(request.commitIndex(), index));
    host.sendPacket(leader, new Packet.AppendResponse(state.term, true, index));
  }

  private void handleAppendResponse(int follower, Packet.AppendResponse response) {
    if (response.success()) {
      matchIndexes[follower] = Math.max(matchIndexes[follower], response.index());
      commitMatchedEntries();
    }
    nextIndexes[follower] = Math.max(matchIndexes[follower], response.index()) + 1;
  }

  private void commitMatchedEntries() {
    int majorityIndex = Arrays.stream(matchIndexes).sorted().toArray()[(voterCount - 1) / 2];
    if (state.getTermAt(majorityIndex) == state.term) {
      commitEntries(majorityIndex);
    }
  }

  private void commitEntries(int lastIndex) {
    while (commitIndex < lastIndex) {
      commitIndex++;
      host.onEntryCommitted(commitIndex, state.entries.get(commitIndex - 1));
    }
  }

  private void appendEntry(Entry entry) {
    long previousTerm = state.getTermAt(state.getLastIndex());
    state.entries.add(entry);
    host.onEntryAppended(state.getLastIndex(), entry, previousTerm);
  }

  private void saveState() {
    try {
      state.saveState();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    host.onStateSaved(state);
  }

  private void resetElectionTimer() {
    ticksUntilElection = 4 + random.nextInt(5);
  }
}
