package io.crashpoint.sandbox.memory;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Makes Java 17 and 18 print a {@code float} or a {@code double} with the digits that Java 19
 * specifies. All their conversions, those inside the JDK too, use one buffer for each thread. A
 * subclass of that buffer corrects them, so a value never has two texts in a run.
 */
public final class PortableDigits {
  private static final int FIRST_EXACT_RELEASE = 19;
  private static final int MIN_DIGIT_COUNT = 2;
  private static final String CONVERTER_CLASS = "jdk.internal.math.FloatingDecimal";
  private static final String BUFFER_CLASS = CONVERTER_CLASS + "$BinaryToASCIIBuffer";
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** Only a release before {@link #FIRST_EXACT_RELEASE} initializes this class. */
  private static final class Buffers {
    static final ThreadLocal<Object> CURRENT;
    static final MethodHandle CONSTRUCTOR;

    static {
      try {
        @SuppressWarnings("unchecked")
        var current =
            (ThreadLocal<Object>)
                UnsafeAccess.getStaticField(
                    Class.forName(CONVERTER_CLASS), "threadLocalBinaryToASCIIBuffer");
        CURRENT = current;
        MethodHandles.Lookup subclass =
            MethodHandles.privateLookupIn(
                    Class.forName(BUFFER_CLASS), UnsafeAccess.getTrustedLookup())
                .defineHiddenClass(generateBufferClass(), true);
        CONSTRUCTOR =
            subclass.findConstructor(
                subclass.lookupClass(), MethodType.methodType(void.class, UnaryOperator.class));
      } catch (ReflectiveOperationException exception) {
        throw new LinkageError("cannot extend " + BUFFER_CLASS, exception);
      }
    }
  }

  private PortableDigits() {}

  /** Corrects each conversion of the calling thread during which {@code isEnabled} holds. */
  public static void installOnCurrentThread(BooleanSupplier isEnabled) {
    if (Runtime.version().feature() >= FIRST_EXACT_RELEASE
        || Buffers.CURRENT.get().getClass().isHidden()) {
      return;
    }
    UnaryOperator<String> corrector = text -> isEnabled.getAsBoolean() ? correctText(text) : text;
    try {
      Buffers.CURRENT.set(Buffers.CONSTRUCTOR.invoke(corrector));
    } catch (Throwable exception) {
      throw new LinkageError("cannot create a subclass of " + BUFFER_CLASS, exception);
    }
  }

  /**
   * Returns the shortest decimal that rounds to the value of {@code text}, and is closest to it.
   */
  private static String correctText(String text) {
    // No two decimals of six digits round to the same normal float.
    if (text.length() <= "0.12345".length() && text.indexOf('E') < 0) {
      return text;
    } else if (text.startsWith("-")) {
      return "-" + correctText(text.substring(1));
    }
    boolean isFloat = isConvertingFloat();
    double value = parseValue(text, isFloat);
    BigDecimal exact = new BigDecimal(value);
    Predicate<BigDecimal> roundsToValue =
        decimal -> parseValue(decimal.toString(), isFloat) == value;
    BigDecimal shortest = new BigDecimal(text).stripTrailingZeros();
    for (int count = Math.max(MIN_DIGIT_COUNT, shortest.precision());
        count >= MIN_DIGIT_COUNT;
        count--) {
      BigDecimal shorter = findDecimal(exact, count, roundsToValue);
      if (shorter == null) {
        break;
      }
      shortest = shorter;
    }
    return formatDecimal(shortest.stripTrailingZeros());
  }

  /** Returns the closest decimal of {@code digitCount} digits that {@code filter} accepts. */
  private static @Nullable BigDecimal findDecimal(
      BigDecimal exact, int digitCount, Predicate<BigDecimal> filter) {
    return Stream.of(RoundingMode.HALF_EVEN, RoundingMode.FLOOR, RoundingMode.CEILING)
        .map(mode -> exact.round(new MathContext(digitCount, mode)))
        .filter(filter)
        .findFirst()
        .orElse(null);
  }

  private static double parseValue(String text, boolean isFloat) {
    return isFloat ? Float.parseFloat(text) : Double.parseDouble(text);
  }

  /** The buffer keeps only digits, so the type is that of its caller's parameter. */
  private static boolean isConvertingFloat() {
    return STACK_WALKER
        .walk(
            frames ->
                frames.filter(frame -> frame.getClassName().equals(CONVERTER_CLASS)).findFirst())
        .filter(frame -> frame.getDescriptor().startsWith("(F"))
        .isPresent();
  }

  /** Formats a positive {@code decimal} without trailing zeros like {@link Double#toString}. */
  private static String formatDecimal(BigDecimal decimal) {
    int exponent = decimal.precision() - decimal.scale() - 1;
    boolean isPlain = exponent >= -3 && exponent < 7;
    String digits = (isPlain ? decimal : decimal.scaleByPowerOfTen(-exponent)).toPlainString();
    return digits + (digits.contains(".") ? "" : ".0") + (isPlain ? "" : "E" + exponent);
  }

  /** The subclass passes each text through the {@link UnaryOperator} that its constructor takes. */
  private static byte[] generateBufferClass() {
    String superclass = BUFFER_CLASS.replace('.', '/');
    String name = superclass + "Corrected";
    String operator = Type.getDescriptor(UnaryOperator.class);
    String formatName = "toJavaFormatString";
    String formatDescriptor = "()Ljava/lang/String;";
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    writer.visit(Opcodes.V17, Opcodes.ACC_FINAL | Opcodes.ACC_SUPER, name, null, superclass, null);
    writer.visitField(Opcodes.ACC_FINAL, "corrector", operator, null, null);

    MethodVisitor code = writer.visitMethod(0, "<init>", "(" + operator + ")V", null, null);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitMethodInsn(Opcodes.INVOKESPECIAL, superclass, "<init>", "()V", false);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitVarInsn(Opcodes.ALOAD, 1);
    code.visitFieldInsn(Opcodes.PUTFIELD, name, "corrector", operator);
    code.visitInsn(Opcodes.RETURN);
    code.visitMaxs(0, 0);

    code = writer.visitMethod(Opcodes.ACC_PUBLIC, formatName, formatDescriptor, null, null);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitFieldInsn(Opcodes.GETFIELD, name, "corrector", operator);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitMethodInsn(Opcodes.INVOKESPECIAL, superclass, formatName, formatDescriptor, false);
    code.visitMethodInsn(
        Opcodes.INVOKEINTERFACE,
        Type.getInternalName(UnaryOperator.class),
        "apply",
        "(Ljava/lang/Object;)Ljava/lang/Object;",
        true);
    code.visitTypeInsn(Opcodes.CHECKCAST, "java/lang/String");
    code.visitInsn(Opcodes.ARETURN);
    code.visitMaxs(0, 0);

    code =
        writer.visitMethod(Opcodes.ACC_PUBLIC, "appendTo", "(Ljava/lang/Appendable;)V", null, null);
    code.visitVarInsn(Opcodes.ALOAD, 1);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitMethodInsn(Opcodes.INVOKEVIRTUAL, name, formatName, formatDescriptor, false);
    code.visitMethodInsn(
        Opcodes.INVOKEINTERFACE,
        "java/lang/Appendable",
        "append",
        "(Ljava/lang/CharSequence;)Ljava/lang/Appendable;",
        true);
    code.visitInsn(Opcodes.RETURN);
    code.visitMaxs(0, 0);
    return writer.toByteArray();
  }
}
