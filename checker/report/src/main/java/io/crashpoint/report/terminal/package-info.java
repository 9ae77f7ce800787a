/** Prints progress, sweep tables, violations and summaries as plain text. */
@NullMarked
package io.crashpoint.report.terminal;

import org.jspecify.annotations.NullMarked;
