/**
 * The contract between a campaign and its host. A campaign is a state and tasks, all opaque bytes
 * to the host. A merge folds the outcomes of tasks into the state, and adds further tasks.
 */
@NullMarked
package io.crashpoint.task;

import org.jspecify.annotations.NullMarked;
