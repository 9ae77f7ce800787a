package io.crashpoint.model;

import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A good trace and an altered one that {@code rule} rejects; {@code trace} receives whether to
 * alter it.
 */
record RuleCase(Rule rule, String cause, Function<Boolean, Script> trace) {
  /** Applies {@code step} only in the good trace. */
  static RuleCase omitStep(
      Rule rule,
      String cause,
      Supplier<Script> prefix,
      UnaryOperator<Script> step,
      UnaryOperator<Script> suffix) {
    return new RuleCase(
        rule, cause, bad -> suffix.apply(bad ? prefix.get() : step.apply(prefix.get())));
  }

  /** Applies {@code step} only in the altered trace. */
  static RuleCase addStep(
      Rule rule, String cause, Supplier<Script> prefix, UnaryOperator<Script> step) {
    return new RuleCase(rule, cause, bad -> bad ? step.apply(prefix.get()) : prefix.get());
  }

  @Override
  public String toString() {
    return rule.getId() + ": " + cause;
  }
}
