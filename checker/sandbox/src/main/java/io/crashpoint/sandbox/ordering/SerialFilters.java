package io.crashpoint.sandbox.ordering;

import io.crashpoint.sandbox.management.JvmRegistration;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Shows a deserialization filter the JDK's classes in place of their simulated copies. */
public final class SerialFilters {
  private static final String SANDBOX_PREFIX = "io.crashpoint.sandbox.";
  private static final String COPY_PREFIX = Sandbox.RELOCATION_PREFIX.replace('/', '.') + "java.";

  private static final ObjectInputFilter FILTER_DISPATCHER = SerialFilters::checkInput;
  private static final BinaryOperator<@Nullable ObjectInputFilter> FACTORY_DISPATCHER =
      (current, next) -> wrapFilter(findFactory().apply(current, next));
  private static final JvmRegistration<ObjectInputFilter> FILTERS =
      new JvmRegistration<>(
          ObjectInputFilter.class,
          () -> ObjectInputFilter.Config.setSerialFilter(FILTER_DISPATCHER));
  private static final JvmRegistration<FilterFactory> FACTORIES =
      new JvmRegistration<>(
          FilterFactory.class,
          () -> ObjectInputFilter.Config.setSerialFilterFactory(FACTORY_DISPATCHER));

  private record OriginalInfo(
      @Nullable Class<?> serialClass,
      long arrayLength,
      long depth,
      long references,
      long streamBytes)
      implements ObjectInputFilter.FilterInfo {}

  private record FilterFactory(BinaryOperator<@Nullable ObjectInputFilter> operator) {}

  private SerialFilters() {}

  @Replaces(ObjectInputStream.class)
  public static void setObjectInputFilter(
      ObjectInputStream input, @Nullable ObjectInputFilter filter) {
    input.setObjectInputFilter(wrapFilter(filter));
  }

  @Replaces(ObjectInputFilter.Config.class)
  public static void setSerialFilter(ObjectInputFilter filter) {
    FILTERS.registerValue(Objects.requireNonNull(filter));
  }

  @Replaces(ObjectInputFilter.Config.class)
  public static @Nullable ObjectInputFilter getSerialFilter() {
    ObjectInputFilter filter = ObjectInputFilter.Config.getSerialFilter();
    return FILTER_DISPATCHER.equals(filter) ? FILTERS.findValue() : filter;
  }

  @Replaces(ObjectInputFilter.Config.class)
  public static void setSerialFilterFactory(BinaryOperator<@Nullable ObjectInputFilter> factory) {
    FACTORIES.registerValue(new FilterFactory(Objects.requireNonNull(factory)));
  }

  @Replaces(ObjectInputFilter.Config.class)
  public static BinaryOperator<@Nullable ObjectInputFilter> getSerialFilterFactory() {
    var factory = ObjectInputFilter.Config.getSerialFilterFactory();
    return FACTORY_DISPATCHER.equals(factory) ? findFactory() : factory;
  }

  private static BinaryOperator<@Nullable ObjectInputFilter> findFactory() {
    FilterFactory factory = FACTORIES.findValue();
    return factory == null ? (current, next) -> next : factory.operator;
  }

  private static ObjectInputFilter.Status checkInput(ObjectInputFilter.FilterInfo info) {
    ObjectInputFilter filter = wrapFilter(FILTERS.findValue());
    return filter == null ? ObjectInputFilter.Status.UNDECIDED : filter.checkInput(info);
  }

  private static @Nullable ObjectInputFilter wrapFilter(@Nullable ObjectInputFilter filter) {
    return filter == null
        ? null
        : info ->
            filter.checkInput(
                new OriginalInfo(
                    findOriginal(info.serialClass()),
                    info.arrayLength(),
                    info.depth(),
                    info.references(),
                    info.streamBytes()));
  }

  private static @Nullable Class<?> findOriginal(@Nullable Class<?> type) {
    if (type == SeededIdentityMap.class) {
      return IdentityHashMap.class;
    } else if (type != null && type.getName().startsWith(SANDBOX_PREFIX)) {
      // Every other serializable class of the sandbox extends the class that it replaces.
      return type.getSimpleName().equals("SimulatedOwnableSynchronizer")
          ? AbstractOwnableSynchronizer.class
          : type.getSuperclass();
    } else if (type == null || !type.getName().contains(COPY_PREFIX)) {
      return type;
    }
    try {
      return Class.forName(type.getName().replace(COPY_PREFIX, "java."), false, null);
    } catch (ClassNotFoundException absentFromRunningJdk) {
      return type;
    }
  }
}
