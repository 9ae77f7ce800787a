/** Immutable records of what a node has claimed: a vote, an acknowledgement, a commit or a read. */
@NullMarked
package io.crashpoint.model.claim;

import org.jspecify.annotations.NullMarked;
