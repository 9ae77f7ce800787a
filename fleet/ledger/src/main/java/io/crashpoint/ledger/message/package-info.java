/** The values that the ledger exchanges with workers and clients, and their encoding. */
@NullMarked
package io.crashpoint.ledger.message;

import org.jspecify.annotations.NullMarked;
