package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.Database;

/**
 * An {@code OptimisticTransactionDB}. It refuses range deletions, which the same {@code database}
 * accepts through {@code baseHandle}.
 */
record TransactionalDatabase(Database database, long baseHandle) {}
