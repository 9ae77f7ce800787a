package io.crashpoint.targets.jgroups;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jgroups.Address;
import org.jgroups.Message;
import org.jgroups.protocols.raft.AppendResult;
import org.jgroups.protocols.raft.LogEntries;
import org.jgroups.protocols.raft.LogEntry;
import org.jgroups.protocols.raft.RAFT;
import org.jgroups.raft.StateMachine;
import org.jgroups.stack.Protocol;
import org.jgroups.util.ExtendedUUID;
import org.jgroups.util.Util;

/** Member B of A, B and C on real files. Its state is the concatenation of its commands. */
final class RealMember implements StateMachine {
  static final Address LEADER = createAddress("A");

  final RAFT raft = new RAFT();
  String state = "";

  RealMember(Path directory) throws Exception {
    raft.raftId("B").members(List.of("A", "B", "C")).logDir(directory.toString());
    raft.logUseFsync(true).synchronous(true).resendInterval(Integer.MAX_VALUE).stateMachine(this);
    raft.setAddress(createAddress("B"));
    raft.setDownProtocol(
        new Protocol() {
          @Override
          public Object down(Message message) {
            return message;
          }
        });
    raft.init();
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
