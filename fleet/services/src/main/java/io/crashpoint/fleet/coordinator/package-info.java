/** The coordinator: serves workers and clients. All its state is a cache of the ledger. */
@NullMarked
package io.crashpoint.fleet.coordinator;

import org.jspecify.annotations.NullMarked;
