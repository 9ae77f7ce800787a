package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.files.UrlCalls;
import io.crashpoint.sandbox.names.NameCalls;
import java.util.Set;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/** Gives the constructors that take a host name an address or a handler from {@link NameCalls}. */
final class ResolverRewriter extends CallInstrumenter {
  private static final String STRING = "Ljava/lang/String;";
  private static final String URL = "Ljava/net/URL;";
  private static final String HANDLER = "Ljava/net/URLStreamHandler;";
  private static final String ADDRESS = "Ljava/net/InetAddress;";
  private static final String SPEC = "(" + STRING + ")V";
  private static final String CONTEXT_AND_SPEC = "(" + URL + STRING + ")V";
  private static final String PARTS = "(" + STRING + STRING + STRING + ")V";
  private static final String PARTS_WITH_PORT = "(" + STRING + STRING + "I" + STRING + ")V";
  private static final Set<String> URL_CONSTRUCTORS =
      Set.of(SPEC, CONTEXT_AND_SPEC, PARTS, PARTS_WITH_PORT);

  ResolverRewriter(ClassVisitor next) {
    super(next);
  }

  @Override
  boolean instrumentsCall(MethodInsnNode call) {
    return call.name.equals("<init>")
        && switch (call.owner) {
          case "java/net/InetSocketAddress" -> call.desc.equals("(" + STRING + "I)V");
          case "java/net/URL" -> URL_CONSTRUCTORS.contains(call.desc);
          default -> false;
        };
  }

  @Override
  void emitCall(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    String descriptor =
        switch (call.desc) {
          case SPEC, CONTEXT_AND_SPEC -> passHandlerOfSpec(call, next);
          case PARTS, PARTS_WITH_PORT -> passHandlerOfParts(call, next, freeSlot);
          default -> passAddress(next);
        };
    next.visitMethodInsn(Opcodes.INVOKESPECIAL, call.owner, call.name, descriptor, false);
  }

  /** Like the methods below, it returns the descriptor of the constructor to call. */
  private static String passAddress(MethodVisitor next) {
    next.visitInsn(Opcodes.SWAP);
    CallRewriter.emitRuntimeCall(
        next, NameCalls.class, "resolveSocketHost", "(" + STRING + ")" + ADDRESS);
    next.visitInsn(Opcodes.SWAP);
    return "(" + ADDRESS + "I)V";
  }

  private static String passHandlerOfSpec(MethodInsnNode call, MethodVisitor next) {
    if (call.desc.equals(SPEC)) {
      next.visitInsn(Opcodes.ACONST_NULL);
      next.visitInsn(Opcodes.SWAP);
    }
    next.visitInsn(Opcodes.DUP);
    CallRewriter.emitRuntimeCall(
        next, UrlCalls.class, "selectHandler", "(" + STRING + ")" + HANDLER);
    return "(" + URL + STRING + HANDLER + ")V";
  }

  private static String passHandlerOfParts(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    int[] slots = storeArguments(call, next, freeSlot);
    loadArguments(call, next, slots);
    if (call.desc.equals(PARTS)) {
      next.visitInsn(Opcodes.ICONST_M1);
      next.visitInsn(Opcodes.SWAP);
    }
    next.visitVarInsn(Opcodes.ALOAD, slots[0]);
    next.visitVarInsn(Opcodes.ALOAD, slots[1]);
    CallRewriter.emitRuntimeCall(
        next, UrlCalls.class, "selectHandler", "(" + STRING + STRING + ")" + HANDLER);
    return "(" + STRING + STRING + "I" + STRING + HANDLER + ")V";
  }
}
