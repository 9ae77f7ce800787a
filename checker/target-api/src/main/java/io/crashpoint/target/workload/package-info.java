/** An application's own commands and state machine, which run on any target. */
@NullMarked
package io.crashpoint.target.workload;

import org.jspecify.annotations.NullMarked;
