/** Locks an output directory, writes its files durably, and records which files those are. */
@NullMarked
package io.crashpoint.campaign.output;

import org.jspecify.annotations.NullMarked;
