package com.example.variants;

import io.crashpoint.target.workload.CapturedState;
import io.crashpoint.target.workload.StoreDigest;
import io.crashpoint.target.workload.WorkloadState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Two stores, for the even and the odd keys. Each has its own applied index. */
abstract class ShardedState implements WorkloadState {
  protected final String variant;
  protected final List<Store> stores = new ArrayList<>();
  protected long appliedIndex;

  /** {@code directory} is null for a state in memory. */
  ShardedState(String variant, Path directory) throws IOException {
    this.variant = variant;
    for (String name : List.of("even", "odd")) {
      stores.add(new Store(variant, directory == null ? null : directory.resolve(name)));
    }
    var indexes = streamTables().mapToLong(Table::index).summaryStatistics();
    appliedIndex = variant.equals("durable-highest-index") ? indexes.getMax() : indexes.getMin();
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Implements {@link DurableState#flushState} for the subclasses that declare it. */
  public void flushState() throws IOException {
    for (Store store : stores) {
      if (store.getTable().index() < appliedIndex) {
        store.writeChanges(new Table(appliedIndex));
      }
      store.syncJournal();
    }
  }

  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    captureState().writeSnapshot(output);
  }

  @Override
  public CapturedState captureState() {
    boolean isCopied = !variant.equals("durable-live-capture");
    List<Table> tables = new ArrayList<>();
    for (Store store : stores) {
      SortedMap<Long, Long> values = store.getTable().values();
      long index = Math.max(appliedIndex, store.getTable().index());
      tables.add(new Table(index, isCopied ? new TreeMap<>(values) : values));
    }
    return output -> {
      for (Table table : tables) {
        output.write(table.encodeTable());
      }
    };
  }

  @Override
  public void restoreSnapshot(long index, InputStream input) throws IOException {
    for (Store store : stores) {
      store.restoreTable(Table.readTable(input));
    }
    appliedIndex = index;
  }

  @Override
  public long computeDigest() {
    return streamTables().mapToLong(Table::computeDigest).reduce(0, (hash, next) -> 31 * hash + next);
  }

  @Override
  public Map<String, StoreDigest> computeStoreDigests() {
    Map<String, StoreDigest> digests = new TreeMap<>();
    for (Table table : streamTables().toList()) {
      digests.put("shard-" + digests.size(), new StoreDigest(table.index(), table.computeDigest()));
    }
    return digests;
  }

  protected final Stream<Table> streamTables() {
    return stores.stream().map(Store::getTable);
  }
}
