package com.example.variants;

import io.crashpoint.target.workload.DurableState;
import java.io.IOException;
import java.nio.file.Path;

/** Balances in two journals. Each command appends to both. */
final class JournalState extends ShardedState implements DurableState {
  JournalState(String variant, Path directory) throws IOException {
    super(variant, directory);
  }

  @Override
  public void applyCommand(long index, byte[] command) throws IOException {
    for (Store store : stores) {
      if (index > store.getTable().index()) {
        Table changes = TransferWorkload.computeChanges(index, command, store.getTable());
        changes.values().keySet().removeIf(key -> key % 2 != stores.indexOf(store));
        store.writeChanges(changes);
      }
    }
    appliedIndex = index;
  }

  @Override
  public void checkInvariants() {
    TransferWorkload.checkTotal(streamTables());
  }
}
