package io.crashpoint.targets.microraft;

import io.crashpoint.target.DeclaredStore;
import io.crashpoint.target.InvalidSettingException;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.Event;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.store.sqlite.RaftSqliteStore;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * The store that the library calls. Each call goes to a store in memory, either the library's own
 * SQLite store or {@link ModelStore}, and then to the journal from which a restart rebuilds it.
 */
final class JournaledStore implements RaftStore {
  private enum Call {
    LOCAL_ENDPOINT,
    INITIAL_MEMBERS,
    TERM,
    ENTRIES,
    SNAPSHOT_CHUNK,
    TRUNCATE_FROM,
    TRUNCATE_UNTIL,
    DELETE_CHUNKS,
    FLUSH,
    /** Restoring deletes stale rows, so it is replayed like any other write. */
    RESTORE
  }

  private final NodeEnvironment environment;
  private final ClaimReporter reporter;
  private final RaftStore store;
  private DeclaredStore<Call> journal;
  private Optional<RestoredRaftState> restoredState = Optional.empty();

  @SuppressWarnings("NullAway.Init") // restoreState runs before any other method.
  JournaledStore(NodeEnvironment environment, ClaimReporter reporter) {
    this.environment = environment;
    this.reporter = reporter;
    store =
        switch (environment.getSettings().getLibrarySetting("store")) {
          case "sqlite" -> createSqliteStore();
          case "model" -> new ModelStore();
          default ->
              throw new InvalidSettingException(
                  "store", environment.getSettings().getLibrarySetting("store"), "model or sqlite");
        };
  }

  private static RaftStore createSqliteStore() {
    try {
      // DriverManager searches only the application's class path for drivers.
      Class.forName(org.sqlite.JDBC.class.getName());
    } catch (ClassNotFoundException exception) {
      throw new LinkageError("the SQLite driver is missing", exception);
    }
    return RaftSqliteStore.create(new File(":memory:"), StoreCodec.FACTORY, new StoreCodec());
  }

  /** Rebuilds the store from the journal, and returns what the store's own restore returns. */
  Optional<RestoredRaftState> restoreState() throws IOException {
    journal =
        DeclaredStore.openJournal(
            environment,
            Call.class,
            store instanceof ModelStore
                ? DeclaredStore.Atomicity.CALL
                : DeclaredStore.Atomicity.TRANSACTION,
            this::applyCall);
    boolean truncate = environment.getSettings().isLibraryEnabled("truncate_stale_data");
    makeCall(Call.RESTORE, StoreCodec.encodeFields(truncate ? 1 : 0));
    return restoredState;
  }

  void close() {
    if (store instanceof RaftSqliteStore sqliteStore) {
      sqliteStore.onRaftNodeTerminate();
    }
  }

  private void applyCall(Call call, byte[] payload) throws IOException {
    ByteBuffer fields = ByteBuffer.wrap(payload);
    switch (call) {
      case LOCAL_ENDPOINT ->
          store.persistAndFlushLocalEndpoint(StoreCodec.LOCAL_ENDPOINT.deserialize(payload));
      case INITIAL_MEMBERS ->
          store.persistAndFlushInitialGroupMembers(StoreCodec.MEMBERS.deserialize(payload));
      case TERM -> store.persistAndFlushTerm(StoreCodec.TERM.deserialize(payload));
      case ENTRIES -> store.persistLogEntries(StoreCodec.ENTRIES.deserialize(payload));
      case SNAPSHOT_CHUNK -> store.persistSnapshotChunk(StoreCodec.CHUNK.deserialize(payload));
      case TRUNCATE_FROM -> store.truncateLogEntriesFrom(fields.getLong());
      case TRUNCATE_UNTIL -> store.truncateLogEntriesUntil(fields.getLong());
      case DELETE_CHUNKS -> store.deleteSnapshotChunks(fields.getLong(), (int) fields.getLong());
      case FLUSH -> store.flush();
      case RESTORE ->
          restoredState =
              store instanceof RaftSqliteStore sqliteStore
                  ? sqliteStore.getRestoredRaftState(fields.getLong() != 0)
                  : ((ModelStore) store).restoreState();
    }
  }

  private void makeCall(Call call, byte[] payload) throws IOException {
    reporter.reportChanges();
    try {
      applyCall(call, payload);
    } catch (RuntimeException refusal) {
      // The library only logs this exception, whether or not it then terminates.
      environment.getObserver().reportFailure(refusal);
      throw refusal;
    }
    switch (call) {
      case LOCAL_ENDPOINT, INITIAL_MEMBERS, TERM, FLUSH, RESTORE ->
          journal.recordFlushingCall(call, payload);
      default -> journal.recordCall(call, payload);
    }
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState local) throws IOException {
    makeCall(Call.LOCAL_ENDPOINT, StoreCodec.LOCAL_ENDPOINT.serialize(local));
  }

  /** This call is the last step of every start, after the restore and before any message. */
  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) throws IOException {
    makeCall(Call.INITIAL_MEMBERS, StoreCodec.MEMBERS.serialize(members));
    reporter.reportRecovered();
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) throws IOException {
    makeCall(Call.TERM, StoreCodec.TERM.serialize(term));
    reporter.reportClaim(
        new Event.VoteDurable(term.getTerm(), Endpoint.toNodeId(term.getVotedFor())));
    // In both stores this call also flushes earlier entries, and a new leader relies on that.
    reporter.reportFlush();
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) throws IOException {
    reporter.reportAppend(entries);
    makeCall(Call.ENTRIES, StoreCodec.ENTRIES.serialize(entries));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) throws IOException {
    reporter.reportChunk(chunk);
    makeCall(Call.SNAPSHOT_CHUNK, StoreCodec.CHUNK.serialize(chunk));
  }

  @Override
  public void truncateLogEntriesFrom(long firstIndex) throws IOException {
    reporter.reportClaim(new Event.LogTruncated(firstIndex));
    makeCall(Call.TRUNCATE_FROM, StoreCodec.encodeFields(firstIndex));
  }

  @Override
  public void truncateLogEntriesUntil(long lastIndex) throws IOException {
    makeCall(Call.TRUNCATE_UNTIL, StoreCodec.encodeFields(lastIndex));
  }

  @Override
  public void deleteSnapshotChunks(long snapshotIndex, int chunkCount) throws IOException {
    makeCall(Call.DELETE_CHUNKS, StoreCodec.encodeFields(snapshotIndex, chunkCount));
  }

  @Override
  public void flush() throws IOException {
    makeCall(Call.FLUSH, StoreCodec.encodeFields());
    reporter.reportFlush();
  }
}
