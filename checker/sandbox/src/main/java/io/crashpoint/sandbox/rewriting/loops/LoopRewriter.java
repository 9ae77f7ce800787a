package io.crashpoint.sandbox.rewriting.loops;

import io.crashpoint.sandbox.concurrent.SimulatedThread;
import io.crashpoint.sandbox.coverage.LibraryCoverage;
import io.crashpoint.sandbox.runtime.Loops;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Gives each method with a loop a local counter, and calls {@link Loops} at every back edge. */
public final class LoopRewriter extends ClassVisitor {
  private static final int CALL_COST = 2;
  private static final int MAX_ITERATION_COST = 32;

  private final String simpleName;
  private final Set<String> largeMethods;
  private String sourceFile = "";

  /** The methods whose names are in {@code largeMethods} get no {@link LoopHeaders}. */
  public LoopRewriter(ClassVisitor next, String className, Set<String> largeMethods) {
    super(Opcodes.ASM9, next);
    simpleName = className.substring(className.lastIndexOf('.') + 1);
    this.largeMethods = largeMethods;
  }

  @Override
  public void visitSource(@Nullable String source, @Nullable String debug) {
    sourceFile = Objects.requireNonNullElse(source, "");
    super.visitSource(source, debug);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    return new MethodNode(Opcodes.ASM9, access, name, descriptor, signature, exceptions) {
      @Override
      public void visitEnd() {
        insertCounter(this);
        accept(next);
      }
    };
  }

  private void insertCounter(MethodNode method) {
    InsnList instructions = method.instructions;
    List<JumpInsnNode> backEdges = new ArrayList<>();
    for (AbstractInsnNode instruction : instructions) {
      if (instruction instanceof JumpInsnNode jump
          && instructions.indexOf(jump.label) < instructions.indexOf(jump)) {
        backEdges.add(jump);
      }
    }
    if (backEdges.isEmpty()) {
      return;
    }
    int counterSlot = method.maxLocals++;
    for (AbstractInsnNode instruction : instructions) {
      if (instruction instanceof FrameNode frame) {
        declareCounter(frame.local, counterSlot);
      }
    }
    List<JumpInsnNode> advancingEdges =
        backEdges.stream()
            .filter(jump -> LoopShapes.isAdvancing(jump, backEdges, instructions))
            .toList();
    advancingEdges.forEach(jump -> markYields(jump, instructions));
    for (JumpInsnNode jump : backEdges) {
      int cost = (hasCounter(jump) ? -1 : 1) * estimateIterationCost(jump);
      instructions.insertBefore(jump, new VarInsnNode(Opcodes.ILOAD, counterSlot));
      instructions.insertBefore(jump, new IntInsnNode(Opcodes.BIPUSH, cost));
      instructions.insertBefore(
          jump, new InsnNode(advancingEdges.contains(jump) ? Opcodes.ICONST_1 : Opcodes.ICONST_0));
      instructions.insertBefore(
          jump,
          new MethodInsnNode(
              Opcodes.INVOKESTATIC, Type.getInternalName(Loops.class), "countIteration", "(IIZ)I"));
      instructions.insertBefore(jump, new VarInsnNode(Opcodes.ISTORE, counterSlot));
    }
    if (!largeMethods.contains(method.name)) {
      String nameFormat = simpleName + "." + method.name + "(" + sourceFile + ":%d)";
      backEdges.stream()
          .map(jump -> jump.label)
          .distinct()
          .forEach(header -> LoopHeaders.insertSample(method, header, counterSlot, nameFormat));
    }
    instructions.insert(new VarInsnNode(Opcodes.ISTORE, counterSlot));
    instructions.insert(new InsnNode(Opcodes.ICONST_0));
  }

  private static void markYields(JumpInsnNode backEdge, InsnList instructions) {
    for (AbstractInsnNode node = backEdge.label; node != backEdge; node = node.getNext()) {
      if (node instanceof MethodInsnNode call
          && call.name.equals("yield")
          && call.owner.equals(Type.getInternalName(SimulatedThread.class))) {
        instructions.insertBefore(
            call,
            new MethodInsnNode(
                Opcodes.INVOKESTATIC, Type.getInternalName(Loops.class), "markAdvancing", "()V"));
      }
    }
  }

  private static boolean hasCounter(JumpInsnNode backEdge) {
    for (AbstractInsnNode node = backEdge.label; node != backEdge; node = node.getNext()) {
      if (node.getOpcode() == Opcodes.IINC) {
        return true;
      }
    }
    return false;
  }

  /** Calls dominate the time of an iteration, so a hang with many of them must end sooner. */
  private static int estimateIterationCost(JumpInsnNode backEdge) {
    int cost = 1;
    for (AbstractInsnNode node = backEdge.label; node != backEdge; node = node.getNext()) {
      cost +=
          node instanceof MethodInsnNode call && !call.owner.equals(LibraryCoverage.RECORDER)
              ? CALL_COST
              : 0;
    }
    return Math.min(cost, MAX_ITERATION_COST);
  }

  private static void declareCounter(List<Object> locals, int counterSlot) {
    int slotCount = 0;
    for (Object type : locals) {
      slotCount += Opcodes.LONG.equals(type) || Opcodes.DOUBLE.equals(type) ? 2 : 1;
    }
    for (; slotCount < counterSlot; slotCount++) {
      locals.add(Opcodes.TOP);
    }
    locals.add(Opcodes.INTEGER);
  }
}
