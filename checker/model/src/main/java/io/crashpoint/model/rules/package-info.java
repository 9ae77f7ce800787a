/**
 * The rules of Raft, one class for each concern. A rule checks an event against the state and then
 * applies it. It rejects only on facts that are known.
 */
@NullMarked
package io.crashpoint.model.rules;

import org.jspecify.annotations.NullMarked;
