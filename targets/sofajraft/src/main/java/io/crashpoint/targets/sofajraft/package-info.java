/**
 * The adapter of SOFAJRaft, at claim level {@code MESSAGES}. The library runs unmodified, with its
 * own threads, vote file and snapshot store. Its RocksDB log runs in memory, and each write to
 * RocksDB is a declared store call.
 */
@NullMarked
package io.crashpoint.targets.sofajraft;

import org.jspecify.annotations.NullMarked;
