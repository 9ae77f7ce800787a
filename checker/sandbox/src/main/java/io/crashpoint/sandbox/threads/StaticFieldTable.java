package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds the static fields of one incarnation, and initializes each class on its first use. */
final class StaticFieldTable {
  private final ThreadScheduler scheduler;

  /** The initializers that are running. There are few, so a search is faster than a map. */
  private final List<Initialization> initializations = new ArrayList<>();

  private final Map<Class<?>, Throwable> failures = new HashMap<>();
  private @Nullable StaticFields[] initializedFields = new StaticFields[0];

  /** An index is unique in one class loader, but a node also runs the codec of another build. */
  private final Map<Class<?>, StaticFields> collidingFields = new HashMap<>();

  private record Initialization(
      StaticFields fields, ScheduledThread thread, List<ScheduledThread> waiters) {}

  StaticFieldTable(ThreadScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the instance of the class of {@code prototype}, whose number is {@code index}. */
  StaticFields getFields(int index, StaticFields prototype) {
    Class<?> type = prototype.getClass();
    StaticFields fields = index < initializedFields.length ? initializedFields[index] : null;
    if (fields != null && fields.getClass() != type) {
      fields = collidingFields.get(type);
    }
    if (fields != null) {
      return fields;
    }
    ScheduledThread thread = scheduler.getCurrentThread();
    for (int depth = initializations.size() - 1; depth >= 0; depth--) {
      Initialization running = initializations.get(depth);
      if (running.fields.getClass() == type && running.thread.equals(thread)) {
        return running.fields;
      } else if (running.fields.getClass() == type) {
        running.waiters.add(thread);
        scheduler.blockThread(WaitKind.MONITOR, ThreadScheduler.NO_TIMEOUT);
        return getFields(index, prototype);
      }
    }
    return initializeFields(index, prototype.createCopy(), thread);
  }

  @Nullable StaticFields[] getAllFields() {
    return initializedFields;
  }

  boolean isInitializing(@Nullable ScheduledThread thread) {
    return !initializations.isEmpty()
        && initializations.stream().anyMatch(running -> running.thread.equals(thread));
  }

  private StaticFields initializeFields(int index, StaticFields fields, ScheduledThread thread) {
    Class<?> type = fields.getClass();
    if (failures.containsKey(type)) {
      NoClassDefFoundError error =
          new NoClassDefFoundError(
              "Could not initialize class " + type.getName().replace(StaticFields.NAME_SUFFIX, ""));
      error.initCause(failures.get(type));
      throw error;
    }
    Initialization started = new Initialization(fields, thread, new ArrayList<>());
    initializations.add(started);
    thread.nonPreemptibleDepth++;
    try {
      fields.initialize();
    } catch (RuntimeException exception) {
      failures.put(type, exception);
      throw new ExceptionInInitializerError(exception);
    } catch (Error error) {
      failures.put(type, error);
      throw error;
    } finally {
      thread.nonPreemptibleDepth--;
      initializations.remove(initializations.lastIndexOf(started));
      started.waiters.forEach(scheduler::wakeThread);
    }
    if (index >= initializedFields.length) {
      initializedFields = Arrays.copyOf(initializedFields, 2 * index + 1);
      Sandbox.getCurrent().refreshFieldHolders();
    }
    if (initializedFields[index] == null) {
      initializedFields[index] = fields;
    } else {
      collidingFields.put(type, fields);
    }
    return fields;
  }
}
