package io.crashpoint.triage.shrink;

import java.util.function.Consumer;

/**
 * One simplification of a run.
 *
 * @param key names the same simplification in every run that is derived from it
 * @param value what it gains; removing a step gains 1
 * @param risk the prior probability that the finding does not survive it
 */
record Edit(long key, double value, double risk, Consumer<Candidate> action) {}
