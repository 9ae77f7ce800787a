package io.crashpoint.model.linearizability;

import io.crashpoint.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The answer for a history.
 *
 * @param verdict a pass, a violation, or inconclusive if the budget ended the search
 * @param blockingOperation the first operation that no order includes; null for a pass
 */
public record SearchResult<O>(Verdict verdict, @Nullable O blockingOperation) {}
