/**
 * Stores campaigns, leases and results in SQLite or PostgreSQL, with the same statements for both.
 */
@NullMarked
package io.crashpoint.ledger;

import org.jspecify.annotations.NullMarked;
