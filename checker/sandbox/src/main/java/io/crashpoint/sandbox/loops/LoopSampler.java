package io.crashpoint.sandbox.loops;

import io.crashpoint.trace.Digests;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares the states at which the iterations of one thread's loops begin. A state consists of the
 * method's local variables, the node's static fields, the shared static fields that the loop has
 * read, and all objects that these reach. Only states of one invocation are compared, since a
 * caller's variables are unknown.
 *
 * <p>Native memory cannot be traversed, but it affects a loop only through the values that the loop
 * reads. So two cycles are equal only if they have also read the same values.
 */
public final class LoopSampler {
  /** The finite loops that an endless one calls have many invocations. */
  private static final int MAX_INVOCATIONS_PER_LOOP = 4;

  /** Finds a cycle of up to a third as many iterations. */
  private static final int MAX_SAMPLES_PER_INVOCATION = 96;

  /** An inner loop stays admitted after its samples, so that the loop around it gets its own. */
  private static final int MAX_ITERATIONS_PER_INVOCATION = 100_000;

  private static final int NEAR_OBJECT_COUNT = 64;
  private static final int NEAR_ARRAY_LENGTH = 1_024;
  private static final int MAX_OBJECT_COUNT = 2_000_000;
  private static final int MAX_FULL_HASH_COUNT = 8;

  /** A plain field suffices, since a handoff between a run's threads synchronizes them. */
  private static boolean anyCreated;

  /** The samples of one loop in one invocation of its method. */
  private static final class History {
    private final Map<Long, Integer> nearHashCounts = new HashMap<>();
    private final Set<Long> fullHashes = new HashSet<>();
    private @Nullable Long repeatedNearHash;
    private int sampleCount;
    private int fullHashCount;
    private long previousReadSum;
  }

  private final Supplier<List<?>> staticRoots;
  private final Map<String, Map<Integer, History>> historiesByLoop = new HashMap<>();
  private final Set<Object> sharedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private int invocationCount;
  private long readSum;
  private @Nullable String loopName;
  private boolean repeating;

  LoopSampler(Supplier<List<?>> staticRoots) {
    this.staticRoots = staticRoots;
    markCreated();
  }

  private static void markCreated() {
    anyCreated = true;
  }

  /** Returns false if no loop of this JVM has been sampled, which spares most runs a lookup. */
  public static boolean isAnyCreated() {
    return anyCreated;
  }

  /** Adds {@code object} to the state of all later samples. */
  public void addSharedObject(Object object) {
    if (sharedObjects.size() <= MAX_OBJECT_COUNT) {
      sharedObjects.add(object);
    }
  }

  /** Adds {@code value}, which the loop has read outside the compared objects, to its cycle. */
  public void addReadValue(long value) {
    readSum += Digests.combine(1, value);
  }

  /** Returns the number of an invocation that starts to report its iterations. */
  public int startInvocation() {
    return ++invocationCount;
  }

  /** Returns whether the iterations of {@code invocation} are still of interest. */
  public boolean admitInvocation(String loop, int invocation) {
    Map<Integer, History> histories =
        historiesByLoop.computeIfAbsent(loop, name -> new HashMap<>());
    if (histories.size() < MAX_INVOCATIONS_PER_LOOP) {
      histories.computeIfAbsent(invocation, number -> new History());
    }
    History history = histories.get(invocation);
    return !repeating && history != null && history.sampleCount < MAX_ITERATIONS_PER_INVOCATION;
  }

  /** Returns whether {@link #addSample} is due for this iteration of an admitted invocation. */
  public boolean startSample(String loop, int invocation) {
    loopName = loop;
    return getHistory(loop, invocation).sampleCount++ < MAX_SAMPLES_PER_INVOCATION;
  }

  /** Hashes the whole state only where its part near the {@code locals} has repeated. */
  public void addSample(String loop, int invocation, List<@Nullable Object> locals) {
    History history = getHistory(loop, invocation);
    long nearHash = new StateHasher(NEAR_OBJECT_COUNT, NEAR_ARRAY_LENGTH).hashObjects(locals);
    if (history.nearHashCounts.merge(nearHash, 1, Integer::sum) > 1
        && history.repeatedNearHash == null) {
      history.repeatedNearHash = nearHash;
    }
    if (Long.valueOf(nearHash).equals(history.repeatedNearHash)
        && history.fullHashCount++ < MAX_FULL_HASH_COUNT) {
      List<@Nullable Object> roots = new ArrayList<>(locals);
      roots.addAll(staticRoots.get());
      roots.addAll(sharedObjects);
      roots.add(readSum - history.previousReadSum);
      history.previousReadSum = readSum;
      StateHasher hasher = new StateHasher(MAX_OBJECT_COUNT, Integer.MAX_VALUE);
      repeating = !history.fullHashes.add(hasher.hashObjects(roots)) && !hasher.isTruncated();
    }
  }

  private History getHistory(String loop, int invocation) {
    return historiesByLoop
        .computeIfAbsent(loop, name -> new HashMap<>())
        .computeIfAbsent(invocation, number -> new History());
  }

  boolean isRepeating() {
    return repeating;
  }

  /** Returns the loop that repeats, or else the last that was of interest; null if none was. */
  @Nullable String getLoopName() {
    return loopName;
  }
}
