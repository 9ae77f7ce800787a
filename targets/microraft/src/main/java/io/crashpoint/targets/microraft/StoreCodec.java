package io.crashpoint.targets.microraft;

import io.crashpoint.trace.NodeSet;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStoreSerializer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Serializes what the library stores, for the journal and for the SQLite store's columns. */
final class StoreCodec implements RaftStoreSerializer {
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  private static final int COMMAND = -1;

  static final Serializer<RaftEndpoint> ENDPOINT =
      new Format<>(endpoint -> encodeFields(Endpoint.toNodeId(endpoint)), StoreCodec::readEndpoint);

  static final Serializer<RaftEndpointPersistentState> LOCAL_ENDPOINT =
      new Format<>(
          local ->
              encodeFields(Endpoint.toNodeId(local.getLocalEndpoint()), local.isVoting() ? 1 : 0),
          input ->
              FACTORY
                  .createRaftEndpointPersistentStateBuilder()
                  .setLocalEndpoint(readEndpoint(input))
                  .setVoting(input.getLong() != 0)
                  .build());

  static final Serializer<RaftTermPersistentState> TERM =
      new Format<>(
          term -> encodeFields(term.getTerm(), Endpoint.toNodeId(term.getVotedFor())),
          input -> {
            var builder =
                FACTORY.createRaftTermPersistentStateBuilder().setTerm((int) input.getLong());
            int votedFor = (int) input.getLong();
            return builder
                .setVotedFor(votedFor == NodeSet.NO_NODE ? null : new Endpoint(votedFor))
                .build();
          });

  static final Serializer<RaftGroupMembersView> MEMBERS =
      new Format<>(
          view ->
              encodeFields(
                  view.getLogIndex(),
                  Endpoint.toNodeSet(view.getMembers()),
                  Endpoint.toNodeSet(view.getVotingMembers())),
          StoreCodec::readMembers);

  static final Serializer<LogEntry> ENTRY =
      new Format<>(StoreCodec::encodeEntry, StoreCodec::readEntry);

  static final Serializer<List<LogEntry>> ENTRIES =
      new Format<>(
          entries -> joinParts(entries.stream().map(ENTRY::serialize).toArray(byte[][]::new)),
          input -> {
            List<LogEntry> entries = new ArrayList<>();
            while (input.hasRemaining()) {
              entries.add(readEntry(input));
            }
            return entries;
          });

  static final Serializer<SnapshotChunk> CHUNK =
      new Format<>(
          chunk ->
              joinParts(
                  MEMBERS.serialize(chunk.getGroupMembersView()),
                  encodeFields(
                      chunk.getIndex(),
                      chunk.getTerm(),
                      chunk.getSnapshotChunkIndex(),
                      chunk.getSnapshotChunkCount()),
                  (byte[]) chunk.getOperation()),
          input ->
              FACTORY
                  .createSnapshotChunkBuilder()
                  .setGroupMembersView(readMembers(input))
                  .setIndex(input.getLong())
                  .setTerm((int) input.getLong())
                  .setSnapshotChunkIndex((int) input.getLong())
                  .setSnapshotChunkCount((int) input.getLong())
                  .setOperation(readBytes(input, input.remaining()))
                  .build());

  private record Format<T>(Function<T, byte[]> encoder, Function<ByteBuffer, T> decoder)
      implements Serializer<T> {
    @Override
    public byte[] serialize(T value) {
      return encoder.apply(value);
    }

    @Override
    public T deserialize(byte[] bytes) {
      return decoder.apply(ByteBuffer.wrap(bytes));
    }
  }

  static byte[] encodeFields(long... fields) {
    ByteBuffer buffer = ByteBuffer.allocate(fields.length * Long.BYTES);
    buffer.asLongBuffer().put(fields);
    return buffer.array();
  }

  private static byte[] joinParts(byte[]... parts) {
    ByteBuffer buffer =
        ByteBuffer.allocate(Arrays.stream(parts).mapToInt(part -> part.length).sum());
    Arrays.stream(parts).forEach(buffer::put);
    return buffer.array();
  }

  private static byte[] encodeEntry(LogEntry entry) {
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
      return encodeFields(
          entry.getIndex(),
          entry.getTerm(),
          change.getMode().ordinal(),
          Endpoint.toNodeId(change.getEndpoint()),
          Endpoint.toNodeSet(change.getMembers()),
          Endpoint.toNodeSet(change.getVotingMembers()));
    }
    byte[] command = (byte[]) entry.getOperation();
    return joinParts(
        encodeFields(entry.getIndex(), entry.getTerm(), COMMAND, command.length), command);
  }

  private static LogEntry readEntry(ByteBuffer input) {
    var builder =
        FACTORY.createLogEntryBuilder().setIndex(input.getLong()).setTerm((int) input.getLong());
    int mode = (int) input.getLong();
    Object operation =
        mode == COMMAND
            ? readBytes(input, (int) input.getLong())
            : FACTORY
                .createUpdateRaftGroupMembersOpBuilder()
                .setMode(MembershipChangeMode.values()[mode])
                .setEndpoint(readEndpoint(input))
                .setMembers(Endpoint.toEndpoints(input.getLong()))
                .setVotingMembers(Endpoint.toEndpoints(input.getLong()))
                .build();
    return builder.setOperation(operation).build();
  }

  private static RaftGroupMembersView readMembers(ByteBuffer input) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(input.getLong())
        .setMembers(Endpoint.toEndpoints(input.getLong()))
        .setVotingMembers(Endpoint.toEndpoints(input.getLong()))
        .build();
  }

  private static RaftEndpoint readEndpoint(ByteBuffer input) {
    return new Endpoint((int) input.getLong());
  }

  private static byte[] readBytes(ByteBuffer input, int byteCount) {
    byte[] bytes = new byte[byteCount];
    input.get(bytes);
    return bytes;
  }

  @Override
  public Serializer<RaftGroupMembersView> raftGroupMembersViewSerializer() {
    return MEMBERS;
  }

  @Override
  public Serializer<RaftEndpoint> raftEndpointSerializer() {
    return ENDPOINT;
  }

  @Override
  public Serializer<LogEntry> logEntrySerializer() {
    return ENTRY;
  }

  @Override
  public Serializer<SnapshotChunk> snapshotChunkSerializer() {
    return CHUNK;
  }

  @Override
  public Serializer<RaftEndpointPersistentState> raftEndpointPersistentStateSerializer() {
    return LOCAL_ENDPOINT;
  }

  @Override
  public Serializer<RaftTermPersistentState> raftTermPersistentState() {
    return TERM;
  }
}
