package io.crashpoint.sandbox.concurrent;

import java.io.ObjectInputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the JDK's internal {@code Unsafe} and {@code ArraysSupport} for the relocated classes,
 * so that they need no JVM option. An offset is an array index, or the number of a field. Accesses
 * stay atomic, because parallel simulations share the objects in shared static fields.
 */
public final class JdkInternals {
  private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(Object[].class);

  /** Filled by the static initializer of the class that holds this instance. */
  private VarHandle[] fields = new VarHandle[0];

  private JdkInternals() {}

  public static JdkInternals getUnsafe() {
    return new JdkInternals();
  }

  public static int newLength(int oldLength, int minimumGrowth, int preferredGrowth) {
    return Math.addExact(oldLength, Math.max(minimumGrowth, preferredGrowth));
  }

  public synchronized long objectFieldOffset(Class<?> owner, String name)
      throws ReflectiveOperationException {
    VarHandle[] extended = Arrays.copyOf(fields, fields.length + 1);
    extended[fields.length] =
        MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
            .unreflectVarHandle(owner.getDeclaredField(name));
    fields = extended;
    return extended.length - 1L;
  }

  public int arrayBaseOffset(Class<?> arrayType) {
    return 0;
  }

  public int arrayIndexScale(Class<?> arrayType) {
    return 1;
  }

  public boolean compareAndSetInt(Object object, long offset, int expected, int value) {
    return fields[(int) offset].compareAndSet(object, expected, value);
  }

  public boolean compareAndSetLong(Object object, long offset, long expected, long value) {
    return fields[(int) offset].compareAndSet(object, expected, value);
  }

  public boolean compareAndSetReference(
      Object object, long offset, @Nullable Object expected, @Nullable Object value) {
    return object instanceof Object[] array
        ? ELEMENTS.compareAndSet(array, (int) offset, expected, value)
        : fields[(int) offset].compareAndSet(object, expected, value);
  }

  /** Never fails spuriously. */
  public boolean weakCompareAndSetReference(
      Object object, long offset, @Nullable Object expected, @Nullable Object value) {
    return compareAndSetReference(object, offset, expected, value);
  }

  public int getAndAddInt(Object object, long offset, int delta) {
    return (int) fields[(int) offset].getAndAdd(object, delta);
  }

  public int getAndBitwiseAndInt(Object object, long offset, int mask) {
    return (int) fields[(int) offset].getAndBitwiseAnd(object, mask);
  }

  public long getLongOpaque(Object object, long offset) {
    return (long) fields[(int) offset].getOpaque(object);
  }

  public @Nullable Object getReferenceAcquire(Object array, long offset) {
    return ELEMENTS.getAcquire((Object[]) array, (int) offset);
  }

  public void putInt(Object object, long offset, int value) {
    fields[(int) offset].set(object, value);
  }

  public void putIntOpaque(Object object, long offset, int value) {
    fields[(int) offset].setOpaque(object, value);
  }

  public void putReference(Object object, long offset, @Nullable Object value) {
    fields[(int) offset].set(object, value);
  }

  public void putReferenceRelease(Object array, long offset, @Nullable Object value) {
    ELEMENTS.setRelease((Object[]) array, (int) offset, value);
  }

  public void loadFence() {
    VarHandle.acquireFence();
  }

  public void storeStoreFence() {
    VarHandle.storeStoreFence();
  }

  public void putFloat(Object object, long offset, float value) {
    fields[(int) offset].set(object, value);
  }

  /** Replaces {@code JavaObjectInputStreamAccess}. */
  public interface StreamAccess {
    void checkArray(ObjectInputStream input, Class<?> arrayType, int length);
  }

  /** A deserialization filter does not see the internal arrays of a relocated collection. */
  public static StreamAccess getJavaObjectInputStreamAccess() {
    return (input, arrayType, length) -> {};
  }
}
