package io.crashpoint.sandbox.ordering;

import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.StringConcatException;
import java.lang.invoke.StringConcatFactory;
import org.jspecify.annotations.Nullable;

/**
 * Gives a lambda the same text in every run. Its {@link Object#toString} holds the address of its
 * class and an identity hash code, and the JDK's messages about tasks include that text.
 */
public final class PortableText {
  private static final String LAMBDA_SUFFIX = "$$Lambda";

  private PortableText() {}

  /** Stands for {@link String#valueOf(Object)}. */
  public static @Nullable String formatValue(@Nullable Object value) {
    return value == null ? "null" : correctText(value, value.toString());
  }

  /** Returns the {@code text} that {@code value} gave, unless it is a lambda. */
  public static @Nullable String correctText(Object value, @Nullable String text) {
    Class<?> type = value.getClass();
    int suffixIndex = type.isHidden() ? type.getName().indexOf(LAMBDA_SUFFIX) : -1;
    return suffixIndex < 0
        ? text
        : type.getName().substring(0, suffixIndex)
            + LAMBDA_SUFFIX
            + '@'
            + Integer.toHexString(HashCodes.identityHashCode(value));
  }

  /** Stands for the method of {@link StringConcatFactory}, and converts the operands first. */
  public static CallSite makeConcatWithConstants(
      MethodHandles.Lookup lookup, String name, MethodType type, String recipe, Object... constants)
      throws ReflectiveOperationException, StringConcatException {
    @Nullable MethodHandle[] filters = new MethodHandle[type.parameterCount()];
    MethodType convertedType = type.erase().changeReturnType(String.class);
    for (int index = 0; index < filters.length; index++) {
      if (convertedType.parameterType(index) == Object.class) {
        filters[index] =
            MethodHandles.lookup()
                .findStatic(
                    PortableText.class,
                    "formatValue",
                    MethodType.methodType(String.class, Object.class));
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
