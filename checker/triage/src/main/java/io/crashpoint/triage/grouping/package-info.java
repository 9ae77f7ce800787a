/** Groups findings for the reader of a report. */
@NullMarked
package io.crashpoint.triage.grouping;

import org.jspecify.annotations.NullMarked;
