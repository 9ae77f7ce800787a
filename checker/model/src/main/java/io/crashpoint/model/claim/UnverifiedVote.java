package io.crashpoint.model.claim;

import io.crashpoint.model.Violation;

/**
 * A recovered vote whose request no event of the voter shows, and the violation that holds if no
 * chain of messages can have carried it.
 *
 * @param mayLead whether the vote's term has no other known leader
 */
public record UnverifiedVote(Vote vote, boolean mayLead, Violation violation) {}
