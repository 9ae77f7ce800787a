package io.crashpoint.sandbox.threads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds the static fields of one incarnation, and initializes each class on its first use. */
final class StaticFieldTable {
  private final ThreadScheduler scheduler;
  private final Map<Class<?>, Initialization> initializations = new HashMap<>();
  private final Map<Class<?>, Throwable> failures = new HashMap<>();
  private @Nullable StaticFields[] initializedFields = new StaticFields[0];

  /** An index is unique in one class loader, but a node also runs the codec of another build. */
  private final Map<Class<?>, StaticFields> collidingFields = new HashMap<>();

  private record Initialization(
      StaticFields fields, ScheduledThread thread, List<ScheduledThread> waiters) {}

  StaticFieldTable(ThreadScheduler scheduler) {
    this.scheduler = scheduler;
  }

  StaticFields getFields(int index, Class<?> type) {
    StaticFields fields = index < initializedFields.length ? initializedFields[index] : null;
    if (fields != null && fields.getClass() == type) {
      return fields;
    }
    fields = collidingFields.get(type);
    return fields == null ? initializeFields(index, type) : fields;
  }

  @Nullable StaticFields[] getAllFields() {
    return initializedFields;
  }

  boolean isInitializing(@Nullable ScheduledThread thread) {
    return initializations.values().stream().anyMatch(running -> running.thread.equals(thread));
  }

  private StaticFields initializeFields(int index, Class<?> type) {
    if (failures.containsKey(type)) {
      NoClassDefFoundError error =
          new NoClassDefFoundError(
              "Could not initialize class " + type.getName().replace(StaticFields.NAME_SUFFIX, ""));
      error.initCause(failures.get(type));
      throw error;
    }
    ScheduledThread thread = scheduler.getCurrentThread();
    Initialization running = initializations.get(type);
    if (running != null && running.thread.equals(thread)) {
      return running.fields;
    } else if (running != null) {
      running.waiters.add(thread);
      scheduler.blockThread(WaitKind.MONITOR, ThreadScheduler.NO_TIMEOUT);
      return getFields(index, type);
    }
    Initialization started =
        new Initialization(StaticFields.createInstance(type), thread, new ArrayList<>());
    initializations.put(type, started);
    thread.nonPreemptibleDepth++;
    try {
      started.fields.initialize();
    } catch (RuntimeException exception) {
      failures.put(type, exception);
      throw new ExceptionInInitializerError(exception);
    } catch (Error error) {
      failures.put(type, error);
      throw error;
    } finally {
      thread.nonPreemptibleDepth--;
      initializations.remove(type);
      started.waiters.forEach(scheduler::wakeThread);
    }
    if (index >= initializedFields.length) {
      initializedFields = Arrays.copyOf(initializedFields, 2 * index + 1);
    }
    if (initializedFields[index] == null) {
      initializedFields[index] = started.fields;
    } else {
      collidingFields.put(type, started.fields);
    }
    return started.fields;
  }
}
