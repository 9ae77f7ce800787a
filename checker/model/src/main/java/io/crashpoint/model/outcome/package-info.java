/**
 * The rules for an adapter that does not report its library's log. They judge what state machines
 * applied, what clients were told and what recoveries returned, and need every event in real-time
 * order.
 */
@NullMarked
package io.crashpoint.model.outcome;

import org.jspecify.annotations.NullMarked;
