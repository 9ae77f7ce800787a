/**
 * The adapter of Apache Kafka's Raft client, with its real file log, snapshots and dynamic voters.
 *
 * <p>The record at offset {@code n} is the entry at index {@code n + 1}, so an end offset, a fetch
 * offset, a high watermark and a snapshot's offset each equal the last index that they cover.
 */
@NullMarked
package io.crashpoint.targets.kafka;

import org.jspecify.annotations.NullMarked;
