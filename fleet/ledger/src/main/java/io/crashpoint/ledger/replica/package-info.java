/** A ledger that coordinators replicate among themselves, on the Raft library. */
@NullMarked
package io.crashpoint.ledger.replica;

import org.jspecify.annotations.NullMarked;
