package io.crashpoint.model.outcome;

import io.crashpoint.trace.Configuration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The clients' commands and the membership requests, numbered from 1 in the order of the calls. */
final class Proposals {
  /**
   * @param voters 0 for a request that changes only the learners
   * @param leaderIndex an index through which its leader held the saved history; 0 if unknown
   */
  private record MembershipRequest(long number, long voters, long savedIndex, long leaderIndex) {}

  /** A call whose command is neither applied nor refused. */
  private static final class PendingCall {
    final long number;
    final long commandHash;
    boolean ended;

    PendingCall(long number, long commandHash) {
      this.number = number;
      this.commandHash = commandHash;
    }
  }

  private final Set<Long> commandHashes = new HashSet<>();

  /** Several calls may have one command. Each list is in the order of its calls. */
  private final Map<Long, List<PendingCall>> pendingCallsByCommand = new HashMap<>();

  private final Map<Long, PendingCall> openCallsById = new HashMap<>();
  private final Map<Long, Long> numbersBySavedIndex = new HashMap<>();
  private final List<MembershipRequest> requests = new ArrayList<>();
  private long count;

  long getCount() {
    return count;
  }

  boolean containsCommand(long commandHash) {
    return commandHashes.contains(commandHash);
  }

  /** Returns the number of the command that is saved at {@code index}, or 0. */
  long getNumber(long index) {
    return numbersBySavedIndex.getOrDefault(index, 0L);
  }

  void addFormattedCommand(long commandHash) {
    commandHashes.add(commandHash);
  }

  /** A read, whose {@code commandHash} is 0, gets no number. */
  void addCall(long callId, long commandHash) {
    commandHashes.add(commandHash);
    if (commandHash != 0) {
      PendingCall call = new PendingCall(++count, commandHash);
      pendingCallsByCommand.computeIfAbsent(commandHash, hash -> new ArrayList<>(1)).add(call);
      openCallsById.put(callId, call);
    }
  }

  void endCall(long callId) {
    PendingCall call = openCallsById.remove(callId);
    if (call != null) {
      call.ended = true;
    }
  }

  void refuseCall(long callId) {
    PendingCall call = openCallsById.remove(callId);
    if (call != null) {
      removeCall(call);
    }
  }

  /** Attributes the command to its earliest pending call, which the most nodes can have seen. */
  void saveCommand(long index, long commandHash) {
    List<PendingCall> calls = pendingCallsByCommand.get(commandHash);
    if (calls != null) {
      numbersBySavedIndex.put(index, calls.get(0).number);
      removeCall(calls.get(0));
    }
  }

  private void removeCall(PendingCall call) {
    List<PendingCall> calls = pendingCallsByCommand.get(call.commandHash);
    if (calls != null && calls.remove(call) && calls.isEmpty()) {
      pendingCallsByCommand.remove(call.commandHash);
    }
  }

  void addMembershipRequest(long voters, long savedIndex, long leaderIndex) {
    requests.add(new MembershipRequest(++count, voters, savedIndex, leaderIndex));
  }

  /**
   * Returns the number of the last request among the first {@code proposalCount} proposals that can
   * have added an entry at or below {@code index}, or 0.
   */
  long findLastRequestNumber(long proposalCount, long index) {
    return requests.stream()
        .filter(request -> request.number() <= proposalCount && request.leaderIndex() < index)
        .mapToLong(MembershipRequest::number)
        .max()
        .orElse(0);
  }

  /**
   * Returns whether a pending command among the first {@code proposalCount} proposals may follow a
   * history. A call that has ended does not overtake a later one.
   *
   * @param lastNumber the number of that history's last saved command
   * @param unsavedCounts for each command, its entries in that history that are not known as saved
   */
  boolean mayLackCommand(long proposalCount, long lastNumber, Map<Long, Long> unsavedCounts) {
    return pendingCallsByCommand.entrySet().stream()
        .anyMatch(
            calls ->
                calls.getValue().stream()
                        .filter(call -> call.number <= proposalCount)
                        .filter(call -> !call.ended || call.number > lastNumber)
                        .count()
                    > unsavedCounts.getOrDefault(calls.getKey(), 0L));
  }

  /**
   * Returns whether a request among the first {@code proposalCount} proposals may add an entry
   * after {@code configuration}, which is saved at {@code index}.
   */
  boolean mayLackConfiguration(long proposalCount, long index, Configuration configuration) {
    for (int position = requests.size() - 1; position >= 0; position--) {
      MembershipRequest request = requests.get(position);
      boolean earlier = request.savedIndex() < index;
      if (request.number() <= proposalCount && !(earlier && request.voters() == 0)) {
        if (request.voters() != configuration.voters()) {
          return true;
        } else if (earlier) {
          break;
        }
      }
    }
    return configuration.outgoingVoters() != 0;
  }
}
