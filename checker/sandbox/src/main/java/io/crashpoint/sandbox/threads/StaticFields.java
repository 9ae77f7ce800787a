package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.TargetLoader;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The static fields of one class in one incarnation. The rewriter generates the subclasses. */
public abstract class StaticFields implements Cloneable {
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

  /** Runs the static initializer of the class. */
  protected abstract void initialize();

  /**
   * Returns the running node's instance of the class of {@code prototype}, whose number is {@code
   * index}. The prototype is never initialized; a new instance is a copy of it.
   */
  public static StaticFields getInstance(int index, StaticFields prototype) {
    @Nullable Object[] holders = Sandbox.getCurrent().getFieldHolders();
    Object holder = index < holders.length ? holders[index] : null;
    return holder != null && holder.getClass() == prototype.getClass()
        ? (StaticFields) holder
        : lookUpInstance(index, prototype);
  }

  private static StaticFields lookUpInstance(int index, StaticFields prototype) {
    Sandbox sandbox = Sandbox.getCurrent();
    if (sandbox.getProcess() instanceof ThreadScheduler scheduler) {
      return scheduler.staticFields.getFields(index, prototype);
    }
    Class<?> type = prototype.getClass();
    // Code outside a node gets fields that last as long as its run or shared initializer.
    Map<Class<?>, Object> instances = sandbox.getRunState().getSingletons();
    StaticFields fields = (StaticFields) instances.get(type);
    if (fields == null) {
      fields = prototype.createCopy();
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

  StaticFields createCopy() {
    try {
      return (StaticFields) clone();
    } catch (CloneNotSupportedException exception) {
      throw new LinkageError("cannot copy " + getClass().getName(), exception);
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
