/** The findings of a series of campaigns. A baseline and a fleet's ledger both keep one. */
@NullMarked
package io.crashpoint.task.history;

import org.jspecify.annotations.NullMarked;
