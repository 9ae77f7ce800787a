package io.crashpoint.sandbox;

import io.crashpoint.target.workload.Workload;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The workloads that a target's jars provide, of which each scenario selects at most one. */
public final class Workloads {
  /** Selects the only workload, or the key-value store if there is none. */
  public static final String DEFAULT_NAME = "default";

  public static final String KEY_VALUE_NAME = "key-value";

  private final SortedMap<String, Workload> workloadsByName = new TreeMap<>();

  /** Throws {@link ServiceConfigurationError} for a name that is malformed or not unique. */
  Workloads(ClassLoader loader) {
    for (Workload workload : ServiceLoader.load(Workload.class, loader)) {
      String name = normalizeName(workload.getName());
      if (!name.matches("[\\p{L}0-9$-]+")
          || List.of(DEFAULT_NAME, KEY_VALUE_NAME).contains(name)
          || workloadsByName.put(name, workload) != null) {
        throw new ServiceConfigurationError(
            "the workload %s has the name '%s'; expected letters, digits and hyphens, unique among the workloads, and neither %s nor %s"
                .formatted(workload.getClass().getName(), name, DEFAULT_NAME, KEY_VALUE_NAME));
      }
    }
  }

  /** Returns {@code name} in lower case, with hyphens for underscores. */
  public static String normalizeName(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public Collection<Workload> listWorkloads() {
    return workloadsByName.values();
  }

  /**
   * Returns the workload with the normalized {@code name}, or null for the key-value store.
   *
   * @throws IllegalArgumentException if {@code name} denotes no workload or several
   */
  public @Nullable Workload selectWorkload(String name) {
    if (name.equals(DEFAULT_NAME) && workloadsByName.size() <= 1) {
      return workloadsByName.isEmpty() ? null : workloadsByName.get(workloadsByName.firstKey());
    }
    Workload workload = workloadsByName.get(name);
    if (workload == null && !name.equals(KEY_VALUE_NAME)) {
      throw new IllegalArgumentException(
          "traffic.workload is '%s', but expected %s or one of the target's workloads %s"
              .formatted(name, KEY_VALUE_NAME, workloadsByName.keySet()));
    }
    return workload;
  }
}
