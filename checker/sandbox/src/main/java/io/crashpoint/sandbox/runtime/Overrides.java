package io.crashpoint.sandbox.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Detects a target's overrides of replaced methods, which a virtual call must still reach. */
public final class Overrides {
  private static final ClassValue<Map<String, Boolean>> RESULTS_BY_SIGNATURE =
      new ClassValue<>() {
        @Override
        protected Map<String, Boolean> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private Overrides() {}

  /**
   * Returns whether a virtual call on {@code receiver} selects a method of the target.
   *
   * @param signature the name and descriptor of a public method of the JDK, as in {@code delete()Z}
   */
  public static boolean hasOverride(Object receiver, String signature) {
    Class<?> type = receiver.getClass();
    return Sandbox.isTargetClass(type)
        && RESULTS_BY_SIGNATURE
            .get(type)
            .computeIfAbsent(
                signature,
                key -> ((TargetLoader) type.getClassLoader()).hasTargetMethod(type, key));
  }
}
