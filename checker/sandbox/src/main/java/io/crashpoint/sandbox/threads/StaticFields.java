package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.TargetLoader;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Map;
import java.util.Optional;

/** The static fields of one class in one incarnation. The rewriter generates the subclasses. */
public abstract class StaticFields {
  /** Turns the name of a class into that of its subclass of this one. */
  public static final String NAME_SUFFIX = "$$StaticFields";

  /** The static method of a subclass that returns the running node's instance. */
  public static final String GETTER = "getCurrent";

  /** The method that holds the code of a class's static initializer. */
  public static final String INITIALIZER = "crashpoint$initialize";

  private static final ClassValue<Optional<MethodHandle>> GETTERS =
      new ClassValue<>() {
        @Override
        protected Optional<MethodHandle> computeValue(Class<?> type) {
          try {
            Class<?> holder =
                Class.forName(type.getName() + NAME_SUFFIX, false, type.getClassLoader());
            return Optional.of(MethodHandles.publicLookup().unreflect(holder.getMethod(GETTER)));
          } catch (ReflectiveOperationException sharedClass) {
            return Optional.empty();
          }
        }
      };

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
      fields = createInstance(type);
      instances.put(type, fields);
      DiscardedWrites.initializeFields(fields);
    }
    return fields;
  }

  /** Returns a number for the subclass {@code type}, which no other of its target has. */
  public static int allocateIndex(Class<?> type) {
    return ((TargetLoader) type.getClassLoader()).allocateFieldsIndex();
  }

  /**
   * Follows a reflective lookup of {@code type}, which may have to initialize it in this node too.
   */
  public static Class<?> initializeClass(Class<?> type, boolean shouldInitialize) throws Throwable {
    if (shouldInitialize && type.getClassLoader() instanceof TargetLoader) {
      Optional<MethodHandle> getter = GETTERS.get(type);
      if (getter.isPresent()) {
        getter.get().invoke();
      } else if (type.getSuperclass() != null) {
        initializeClass(type.getSuperclass(), true);
      }
    }
    return type;
  }

  static boolean isIsolated(Class<?> type) {
    return GETTERS.get(type).isPresent();
  }

  static StaticFields createInstance(Class<?> type) {
    try {
      return (StaticFields) CONSTRUCTORS.get(type).newInstance();
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot create " + type.getName(), exception);
    }
  }

  /** Gives the frame of a moved initializer its original name, for which a library may search. */
  public static StackTraceElement restoreFrame(StackTraceElement frame) {
    return frame.getMethodName().equals(INITIALIZER)
        ? new StackTraceElement(
            frame.getClassName(), "<clinit>", frame.getFileName(), frame.getLineNumber())
        : frame;
  }
}
