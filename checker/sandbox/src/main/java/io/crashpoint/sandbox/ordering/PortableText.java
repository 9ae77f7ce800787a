package io.crashpoint.sandbox.ordering;

import io.crashpoint.sandbox.runtime.TargetLoader;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.StringConcatException;
import java.lang.invoke.StringConcatFactory;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Converts values to the same text in every JVM. {@link Object#toString} holds an identity hash
 * code and the address of a lambda's class, and Java 19 changed the digits of some numbers.
 */
public final class PortableText {
  private static final boolean HAS_SHORTEST_DIGITS = Runtime.version().feature() >= 19;
  private static final int MIN_DIGIT_COUNT = 2;

  private static final ClassValue<Boolean> HAS_IDENTITY_TEXT =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          // The classes of a target have seeded hash codes, unless the JVM has generated them.
          return (type.isHidden()
                  || type.isArray()
                  || !(type.getClassLoader() instanceof TargetLoader))
              && HashCodes.findMethodOwner(type, "hashCode", int.class) == Object.class
              && HashCodes.findMethodOwner(type, "toString", String.class) == Object.class;
        }
      };

  private PortableText() {}

  /** Stands for {@link String#valueOf(Object)}. */
  public static @Nullable String formatValue(@Nullable Object value) {
    if (value == null || value instanceof String) {
      return String.valueOf(value);
    } else if (value instanceof Double number) {
      return formatValue(number.doubleValue());
    } else if (value instanceof Float number) {
      return formatValue(number.floatValue());
    } else if (!HAS_IDENTITY_TEXT.get(value.getClass())) {
      return value.toString();
    }
    return value.getClass().getName().replaceFirst("(\\$\\$Lambda).*", "$1")
        + '@'
        + Integer.toHexString(HashCodes.identityHashCode(value));
  }

  /** Stands for {@link Object#toString}, which rejects null. */
  public static @Nullable String formatReceiver(Object receiver) {
    return formatValue(Objects.requireNonNull(receiver));
  }

  public static String formatValue(double value) {
    String text = Double.toString(value);
    return HAS_SHORTEST_DIGITS || value == 0 || !Double.isFinite(value)
        ? text
        : shortenDigits(
            text,
            new BigDecimal(value),
            decimal -> Double.parseDouble(decimal.toString()) == value);
  }

  public static String formatValue(float value) {
    String text = Float.toString(value);
    return HAS_SHORTEST_DIGITS || value == 0 || !Float.isFinite(value)
        ? text
        : shortenDigits(
            text, new BigDecimal(value), decimal -> Float.parseFloat(decimal.toString()) == value);
  }

  /** Returns the shortest decimal that {@code isEqual} accepts and is closest to {@code exact}. */
  private static String shortenDigits(
      String text, BigDecimal exact, Predicate<BigDecimal> isEqual) {
    BigDecimal shortest = new BigDecimal(text).stripTrailingZeros();
    for (int count = Math.max(MIN_DIGIT_COUNT, shortest.precision());
        count >= MIN_DIGIT_COUNT;
        count--) {
      BigDecimal decimal = exact.round(new MathContext(count, RoundingMode.HALF_EVEN));
      if (!isEqual.test(decimal)) {
        // At a power of two, the interval of equal decimals is wider away from zero.
        decimal = exact.round(new MathContext(count, RoundingMode.UP));
      }
      if (!isEqual.test(decimal)) {
        break;
      }
      shortest = decimal.stripTrailingZeros();
    }
    return formatDecimal(shortest);
  }

  /** Uses the notation of {@link Double#toString(double)}. */
  private static String formatDecimal(BigDecimal decimal) {
    int exponent = decimal.precision() - decimal.scale() - 1;
    boolean isPlain = exponent >= -3 && exponent < 7;
    BigDecimal significand = isPlain ? decimal : decimal.scaleByPowerOfTen(-exponent);
    return significand.setScale(Math.max(1, significand.scale())).toPlainString()
        + (isPlain ? "" : "E" + exponent);
  }

  /** Stands for the method of {@link StringConcatFactory}, and converts the operands first. */
  public static CallSite makeConcatWithConstants(
      MethodHandles.Lookup lookup, String name, MethodType type, String recipe, Object... constants)
      throws ReflectiveOperationException, StringConcatException {
    @Nullable MethodHandle[] filters = new MethodHandle[type.parameterCount()];
    MethodType convertedType = type.erase().changeReturnType(String.class);
    for (int index = 0; index < filters.length; index++) {
      Class<?> operand = convertedType.parameterType(index);
      if (operand == Object.class || operand == float.class || operand == double.class) {
        filters[index] =
            MethodHandles.lookup()
                .findStatic(
                    PortableText.class,
                    "formatValue",
                    MethodType.methodType(String.class, operand));
        convertedType = convertedType.changeParameterType(index, String.class);
      }
    }
    MethodHandle concatenation =
        StringConcatFactory.makeConcatWithConstants(lookup, name, convertedType, recipe, constants)
            .getTarget();
    return new ConstantCallSite(
        MethodHandles.filterArguments(concatenation, 0, filters).asType(type));
  }
}
