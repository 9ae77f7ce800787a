package io.crashpoint.triage.shrink;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One simplification of a run.
 *
 * @param key names the same simplification in every run that is derived from it
 * @param subject describes what it removes
 * @param value what it gains; removing a step gains 1
 * @param risk the prior probability that the finding does not survive it
 */
record Edit(
    Kind kind,
    long key,
    Supplier<String> subject,
    double value,
    double risk,
    Consumer<Candidate> action) {
  enum Kind {
    STEP,
    LEVEL,
    FAULT,
    MASK,
    SETTING,
    LIBRARY_SETTING,
    SWITCHES
  }
}
