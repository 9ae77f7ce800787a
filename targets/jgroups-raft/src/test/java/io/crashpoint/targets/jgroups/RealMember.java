package io.crashpoint.targets.jgroups;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jgroups.Address;
import org.jgroups.Event;
import org.jgroups.Message;
import org.jgroups.conf.ClassConfigurator;
import org.jgroups.protocols.raft.AppendResult;
import org.jgroups.protocols.raft.ELECTION;
import org.jgroups.protocols.raft.LogEntries;
import org.jgroups.protocols.raft.LogEntry;
import org.jgroups.protocols.raft.RAFT;
import org.jgroups.raft.StateMachine;
import org.jgroups.stack.Protocol;
import org.jgroups.util.ExtendedUUID;
import org.jgroups.util.Util;

/**
 * A member on real files, whose initial members are A, B and C. Its state is the concatenation of
 * its commands.
 */
final class RealMember implements StateMachine {
  static final Address LEADER = createAddress("A");
  private static final int MAX_ROUND_COUNT = 3;

  final RAFT raft = new RAFT();

  /** Runs the voting rounds on the thread that delivers the view. */
  final ELECTION election =
      new ELECTION() {
        @Override
        public synchronized ELECTION startVotingThread() {
          for (int round = 0; round < MAX_ROUND_COUNT; round++) {
            runVotingProcess();
            if (raft.leader() != null) {
              break;
            }
          }
          return this;
        }
      };

  String state = "";

  /** Starts member B, and discards its messages. */
  RealMember(Path directory) throws Exception {
    this(directory, "B", message -> {});
  }

  RealMember(Path directory, String name, Consumer<Message> transport) throws Exception {
    raft.raftId(name).members(List.of("A", "B", "C")).logDir(directory.toString());
    raft.logUseFsync(true).synchronous(true).resendInterval(Integer.MAX_VALUE).stateMachine(this);
    Address address = createAddress(name);
    raft.setAddress(address);
    election.setAddress(address);
    election.setId(ClassConfigurator.getProtocolId(ELECTION.class));
    raft.setDownProtocol(election);
    election.setUpProtocol(raft);
    election.setDownProtocol(
        new Protocol() {
          @Override
          public Object down(Message message) {
            transport.accept(message.setSrc(address));
            return message;
          }

          @Override
          public Object down(Event event) {
            return event;
          }
        });
    raft.init();
    // Responses arrive before a round waits for them.
    election.voteTimeout(1).init();
    raft.start();
  }

  static Address createAddress(String name) {
    return ExtendedUUID.randomUUID(name).put(RAFT.raft_id_key, Util.stringToBytes(name));
  }

  /**
   * Receives an append request with one entry of {@code term} for each letter of {@code commands}.
   */
  AppendResult appendEntries(
      long previousIndex, long previousTerm, long term, String commands, long commitIndex) {
    LogEntries entries = new LogEntries();
    commands.chars().forEach(letter -> entries.add(new LogEntry(term, new byte[] {(byte) letter})));
    return raft.impl()
        .handleAppendEntriesRequest(
            entries, LEADER, previousIndex, previousTerm, term, commitIndex);
  }

  @Override
  public byte[] apply(byte[] data, int offset, int length, boolean serializeResponse) {
    state += new String(data, offset, length, StandardCharsets.UTF_8);
    return data;
  }

  @Override
  public void readContentFrom(DataInput input) throws IOException {
    state = input.readUTF();
  }

  @Override
  public void writeContentTo(DataOutput output) throws IOException {
    output.writeUTF(state);
  }
}
