package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.files.StreamCalls;
import io.crashpoint.sandbox.files.XmlCalls;
import io.crashpoint.sandbox.management.JdbcDrivers;
import io.crashpoint.sandbox.random.SimulatedRandom;
import io.crashpoint.sandbox.random.SimulatedSecureRandom;
import io.crashpoint.sandbox.time.ClockCalls;
import io.crashpoint.sandbox.time.DateCalls;
import java.nio.channels.ReadableByteChannel;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Supplies a clock, time, seed, random source, reader, drivers or limits to the calls that would
 * otherwise use those of the JVM.
 */
final class ImplicitArguments {
  private static final String CLOCK = "Ljava/time/Clock;";

  private static final String ZIP_ENTRY = "Ljava/util/zip/ZipEntry;";

  private static final String CHANNEL = Type.getDescriptor(ReadableByteChannel.class);
  private static final String READABLE = Type.getDescriptor(Readable.class);
  private static final String SECURE_RANDOM = "Ljava/security/SecureRandom;";
  private static final Pattern RANDOMIZED_CALLS =
      Pattern.compile("javax/crypto/Cipher\\.init|java/security/Signature\\.initSign");

  private ImplicitArguments() {}

  /** Returns a call of the overload that takes the argument, or null if the call needs none. */
  static @Nullable Consumer<MethodVisitor> planCall(MethodInsnNode call) {
    String parameters = call.desc.substring(0, call.desc.indexOf(')') + 1);
    if (call.owner.startsWith("java/time/")
        && (call.name.equals("now") || call.name.equals("dateNow"))
        && !parameters.contains(CLOCK)) {
      return passResult(
          call,
          ClockCalls.class,
          parameters.equals("()") ? "systemDefaultZone" : "system",
          parameters + CLOCK);
    }
    if (call.name.equals("putNextEntry") && parameters.equals("(" + ZIP_ENTRY + ")")) {
      return next -> {
        CallRewriter.emitRuntimeCall(
            next, DateCalls.class, "setDefaultTime", parameters + ZIP_ENTRY);
        call.accept(next);
      };
    }
    if (RANDOMIZED_CALLS.matcher(call.owner + '.' + call.name).matches()
        && !parameters.contains(SECURE_RANDOM)) {
      return next -> {
        String source = Type.getInternalName(SimulatedSecureRandom.class);
        next.visitTypeInsn(Opcodes.NEW, source);
        next.visitInsn(Opcodes.DUP);
        next.visitMethodInsn(Opcodes.INVOKESPECIAL, source, "<init>", "()V", false);
        next.visitMethodInsn(
            call.getOpcode(),
            call.owner,
            call.name,
            call.desc.replace(")", SECURE_RANDOM + ")"),
            false);
      };
    }
    if (XmlCalls.createsParser(call.owner, call.desc)) {
      return next -> {
        call.accept(next);
        next.visitInsn(Opcodes.DUP);
        CallRewriter.emitRuntimeCall(
            next, XmlCalls.class, "restrictAccess", "(Ljava/lang/Object;)V");
      };
    }
    if (call.owner.equals("java/sql/DriverManager")
        && call.name.matches("getConnection|getDrivers?|drivers")) {
      // The call is not replaced, because it returns only the drivers of its caller's loader.
      return next -> {
        CallRewriter.emitRuntimeCall(next, JdbcDrivers.class, "loadDrivers", "()V");
        call.accept(next);
      };
    }
    if (call.owner.equals("java/util/Scanner") && parameters.startsWith("(" + CHANNEL)) {
      // The scanner would create its own reader, whose close does not wait for the channel's owner.
      return next -> {
        CallRewriter.emitRuntimeCall(
            next, StreamCalls.class, "createScannerSource", parameters + READABLE);
        next.visitMethodInsn(call.getOpcode(), call.owner, call.name, "(" + READABLE + ")V", false);
      };
    }
    return switch (call.name.equals("<init>") ? call.owner + parameters : "") {
      case "java/util/Date()" -> passResult(call, ClockCalls.class, "currentTimeMillis", "()J");
      case "java/util/SplittableRandom()" ->
          passResult(call, SimulatedRandom.class, "drawSeed", "()J");
      default -> null;
    };
  }

  private static Consumer<MethodVisitor> passResult(
      MethodInsnNode call, Class<?> owner, String name, String descriptor) {
    String overload =
        Type.getMethodDescriptor(Type.getReturnType(call.desc), Type.getReturnType(descriptor));
    return next -> {
      CallRewriter.emitRuntimeCall(next, owner, name, descriptor);
      next.visitMethodInsn(call.getOpcode(), call.owner, call.name, overload, call.itf);
    };
  }
}
