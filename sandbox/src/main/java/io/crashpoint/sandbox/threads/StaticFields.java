package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Sandbox;
import java.lang.reflect.Constructor;
import java.util.Map;

/** The static fields of one class in one incarnation. The rewriter generates the subclasses. */
public abstract class StaticFields {
  private static final ClassValue<Constructor<?>> CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
          return type.getConstructors()[0];
        }
      };

  /** Runs the static initializer of the class. */
  protected abstract void initialize();

  /** Returns the running node's instance of {@code type}, whose number is {@code index}. */
  public static StaticFields getInstance(int index, Class<?> type) {
    Sandbox sandbox = Sandbox.getCurrent();
    if (sandbox.getProcess() instanceof ThreadScheduler scheduler) {
      return scheduler.getStaticFields().getFields(index, type);
    }
    // Code outside a node gets fields that last as long as its run or shared initializer.
    Map<Class<?>, Object> instances = sandbox.getRunState().getSingletons();
    StaticFields fields = (StaticFields) instances.get(type);
    if (fields == null) {
      fields = create(type);
      instances.put(type, fields);
      fields.initialize();
    }
    return fields;
  }

  static StaticFields create(Class<?> type) {
    try {
      return (StaticFields) CONSTRUCTORS.get(type).newInstance();
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot create " + type.getName(), exception);
    }
  }
}
