/** Durable transactions on SQLite and PostgreSQL. It knows no table. */
@NullMarked
package io.crashpoint.ledger.database;

import org.jspecify.annotations.NullMarked;
