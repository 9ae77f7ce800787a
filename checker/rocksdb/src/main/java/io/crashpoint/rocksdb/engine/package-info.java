/**
 * The storage engine of the emulation. Its write-ahead log (WAL), table files and manifest have
 * RocksDB's names and their own formats, and are synced where RocksDB syncs them.
 */
@NullMarked
package io.crashpoint.rocksdb.engine;

import org.jspecify.annotations.NullMarked;
