package io.crashpoint.model.outcome;

import io.crashpoint.trace.Configuration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The clients' commands and the membership requests, numbered from 1 in the order of the calls. */
final class Proposals {
  /** {@code voters} is 0 for a request that changes only the learners. */
  private record MembershipRequest(long number, long voters, long savedIndex) {}

  private final Map<Long, Long> numbersByCommand = new HashMap<>();

  /** For each command that is neither applied nor refused, whether its call has failed. */
  private final Map<Long, Boolean> failuresByPendingCommand = new HashMap<>();

  private final Map<Long, Long> commandsByOpenCall = new HashMap<>();
  private final List<MembershipRequest> requests = new ArrayList<>();
  private long count;

  long getCount() {
    return count;
  }

  boolean containsCommand(long commandHash) {
    return numbersByCommand.containsKey(commandHash);
  }

  /** Returns the number of a command; 0 for one that formatting wrote, or that is unknown. */
  long getNumber(long commandHash) {
    return numbersByCommand.getOrDefault(commandHash, 0L);
  }

  void addFormattedCommand(long commandHash) {
    numbersByCommand.putIfAbsent(commandHash, 0L);
  }

  /** A read, whose {@code commandHash} is 0, gets no number. */
  void addCall(long callId, long commandHash) {
    if (commandHash == 0) {
      addFormattedCommand(commandHash);
    } else if (numbersByCommand.putIfAbsent(commandHash, ++count) == null) {
      failuresByPendingCommand.put(commandHash, false);
      commandsByOpenCall.put(callId, commandHash);
    }
  }

  void endCall(long callId) {
    Long commandHash = commandsByOpenCall.remove(callId);
    if (commandHash != null) {
      failuresByPendingCommand.replace(commandHash, true);
    }
  }

  /** Records that a command was applied or refused. */
  void resolveCommand(long commandHash) {
    failuresByPendingCommand.remove(commandHash);
  }

  void addMembershipRequest(long voters, long savedIndex) {
    requests.add(new MembershipRequest(++count, voters, savedIndex));
  }

  /**
   * Returns whether a pending command among the first {@code proposalCount} proposals may follow a
   * history that has {@code commands}. A failed call does not overtake a later one.
   *
   * @param lastNumber the number of that history's last command
   */
  boolean mayLackCommand(long proposalCount, Set<Long> commands, long lastNumber) {
    return failuresByPendingCommand.entrySet().stream()
        .anyMatch(
            pending -> {
              long number = getNumber(pending.getKey());
              return number <= proposalCount
                  && !commands.contains(pending.getKey())
                  && (!pending.getValue() || number > lastNumber);
            });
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
