/** Connects a coordinator's replica of the ledger to those of the other coordinators. */
@NullMarked
package io.crashpoint.fleet.replica;

import org.jspecify.annotations.NullMarked;
