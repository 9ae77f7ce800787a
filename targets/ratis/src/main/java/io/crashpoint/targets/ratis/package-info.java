/**
 * The adapter of Apache Ratis, at claim level {@code MESSAGES}. Ratis runs unmodified, with its own
 * threads, segmented log, metadata files and snapshot transfer. Ratis counts indexes from 0, so
 * each index is reported plus 1.
 */
@NullMarked
package io.crashpoint.targets.ratis;

import org.jspecify.annotations.NullMarked;
