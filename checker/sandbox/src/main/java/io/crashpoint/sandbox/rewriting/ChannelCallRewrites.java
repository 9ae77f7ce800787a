package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.files.AsynchronousFiles;
import io.crashpoint.sandbox.files.MappedSegments;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Rewrites the calls on mapped segments, and those on channels that use a relocated type. */
final class ChannelCallRewrites {
  private static final String SEGMENT = "java/lang/foreign/MemorySegment";
  private static final String CONCURRENT = Sandbox.RELOCATION_PREFIX + "java/util/concurrent/";
  private static final String HANDLER = "Ljava/nio/channels/CompletionHandler;";
  private static final String MAP_ARGUMENTS = "(Ljava/nio/channels/FileChannel$MapMode;JJ";
  private static final String OBJECT = "Ljava/lang/Object;";

  /** Emits what replaces a call. The local variables from {@code freeSlot} on are unused. */
  interface Rewrite {
    void emitCall(MethodInsnNode call, MethodVisitor next, int freeSlot);
  }

  private ChannelCallRewrites() {}

  static @Nullable Rewrite findRewrite(MethodInsnNode call) {
    return switch (call.owner) {
      case "java/nio/channels/FileChannel" ->
          call.desc.startsWith(MAP_ARGUMENTS + "Ljava/lang/foreign/Arena;)")
              ? (map, next, slot) -> emitMap(next)
              : null;
      case "java/nio/channels/AsynchronousFileChannel" -> {
        if (!call.desc.contains(CONCURRENT)) {
          yield null;
        }
        yield call.name.equals("open")
            ? (open, next, slot) -> emitOpen(open, next)
            : ChannelCallRewrites::emitFutureCall;
      }
      case SEGMENT ->
          switch (call.name) {
            case "set", "setAtIndex", "setString", "setUtf8String", "fill", "copyFrom", "copy" ->
                ChannelCallRewrites::emitStore;
            case "force", "isMapped", "isLoaded" ->
                (query, next, slot) -> emitSegmentHook(next, query.name, query.desc);
            case "load", "unload" ->
                (hint, next, slot) -> emitSegmentHook(next, "checkAccess", hint.desc);
            default -> null;
          };
      default -> null;
    };
  }

  private static void emitMap(MethodVisitor next) {
    CallRewriter.emitRuntimeCall(
        next,
        MappedSegments.class,
        "mapSegment",
        CallRewriter.prependReceiver(
            "java/nio/channels/FileChannel", MAP_ARGUMENTS + OBJECT + ")" + OBJECT));
    next.visitTypeInsn(Opcodes.CHECKCAST, SEGMENT);
  }

  private static void emitSegmentHook(MethodVisitor next, String name, String descriptor) {
    CallRewriter.emitRuntimeCall(
        next,
        MappedSegments.class,
        name,
        CallRewriter.prependReceiver("java/lang/Object", descriptor));
  }

  private static void emitStore(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    boolean isStatic = call.getOpcode() == Opcodes.INVOKESTATIC;
    // The first argument of the static copy method is its source.
    int targetIndex =
        List.of(Type.getArgumentTypes(call.desc)).lastIndexOf(Type.getObjectType(SEGMENT));
    if (isStatic && targetIndex == 0) {
      call.accept(next);
      return;
    }
    int[] slots = CallInstrumenter.storeArguments(call, next, freeSlot + 1);
    if (isStatic) {
      next.visitVarInsn(Opcodes.ALOAD, slots[targetIndex]);
    } else {
      next.visitInsn(Opcodes.DUP);
    }
    next.visitInsn(Opcodes.DUP);
    next.visitVarInsn(Opcodes.ASTORE, freeSlot);
    emitSegmentHook(next, "beginStore", "()V");
    CallInstrumenter.loadArguments(call, next, slots);
    call.accept(next);
    next.visitVarInsn(Opcodes.ALOAD, freeSlot);
    emitSegmentHook(next, "endStore", "()V");
  }

  private static void emitOpen(MethodInsnNode call, MethodVisitor next) {
    CallRewriter.emitRuntimeCall(
        next,
        AsynchronousFiles.class,
        "openChannel",
        call.desc.replace(CONCURRENT + "ExecutorService", "java/util/concurrent/Executor"));
  }

  /**
   * Calls the overload with a handler, which completes a future that simulated threads can await.
   */
  private static void emitFutureCall(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    next.visitTypeInsn(Opcodes.NEW, CONCURRENT + "CompletableFuture");
    next.visitInsn(Opcodes.DUP);
    next.visitMethodInsn(
        Opcodes.INVOKESPECIAL, CONCURRENT + "CompletableFuture", "<init>", "()V", false);
    next.visitInsn(Opcodes.DUP);
    next.visitVarInsn(Opcodes.ASTORE, freeSlot);
    CallRewriter.emitRuntimeCall(
        next, AsynchronousFiles.class, "createFutureHandler", "()" + HANDLER);
    String descriptor = call.desc.substring(0, call.desc.indexOf(')')) + OBJECT + HANDLER + ")V";
    next.visitMethodInsn(Opcodes.INVOKEVIRTUAL, call.owner, call.name, descriptor, false);
    next.visitVarInsn(Opcodes.ALOAD, freeSlot);
  }
}
