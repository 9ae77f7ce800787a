package io.crashpoint.sandbox.rewriting.loops;

import io.crashpoint.sandbox.runtime.Loops;
import java.util.Collections;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Makes a loop pass its local variables to {@link Loops} while its counter is negative. */
final class LoopHeaders {
  private static final String OBJECT = "Ljava/lang/Object;";

  private LoopHeaders() {}

  /**
   * Skips a loop whose variables are unknown, or that begins inside an expression.
   *
   * @param nameFormat turns a line number into the loop's name
   */
  static void insertSample(
      MethodNode method, LabelNode header, int counterSlot, String nameFormat) {
    AbstractInsnNode node = header;
    while (node.getOpcode() < 0 && !(node instanceof FrameNode)) {
      node = node.getNext();
    }
    if (!(node instanceof FrameNode frame)
        || !frame.stack.isEmpty()
        || frame.local.stream()
            .anyMatch(
                type -> type instanceof LabelNode || Opcodes.UNINITIALIZED_THIS.equals(type))) {
      return;
    }
    LabelNode body = new LabelNode();
    InsnList code = new InsnList();
    code.add(new VarInsnNode(Opcodes.ILOAD, counterSlot));
    code.add(new JumpInsnNode(Opcodes.IFGE, body));
    code.add(new VarInsnNode(Opcodes.ILOAD, counterSlot));
    code.add(new LdcInsnNode(nameFormat.replace("%d", String.valueOf(findLine(frame)))));
    code.add(createCall("startSample", "(ILjava/lang/String;)" + OBJECT));
    addLocals(code, frame.local.subList(0, frame.local.size() - 1));
    code.add(createCall("finishSample", "(" + OBJECT + ")I"));
    code.add(new VarInsnNode(Opcodes.ISTORE, counterSlot));
    code.add(body);
    code.add(
        new FrameNode(Opcodes.F_NEW, frame.local.size(), frame.local.toArray(), 0, new Object[0]));
    method.instructions.insert(frame, code);
    // A frame names an uninitialized object by the label of its NEW instruction.
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof FrameNode other) {
        Collections.replaceAll(other.local, header, body);
        Collections.replaceAll(other.stack, header, body);
      }
    }
  }

  private static void addLocals(InsnList code, List<Object> types) {
    int slot = 0;
    for (Object type : types) {
      if (type instanceof String) {
        addLocal(code, new VarInsnNode(Opcodes.ALOAD, slot), Opcodes.NOP, OBJECT);
      } else if (Opcodes.INTEGER.equals(type)) {
        addLocal(code, new VarInsnNode(Opcodes.ILOAD, slot), Opcodes.I2L, "J");
      } else if (Opcodes.FLOAT.equals(type)) {
        addLocal(code, new VarInsnNode(Opcodes.FLOAD, slot), Opcodes.F2D, "D");
      } else if (Opcodes.LONG.equals(type)) {
        addLocal(code, new VarInsnNode(Opcodes.LLOAD, slot++), Opcodes.NOP, "J");
      } else if (Opcodes.DOUBLE.equals(type)) {
        addLocal(code, new VarInsnNode(Opcodes.DLOAD, slot++), Opcodes.NOP, "D");
      }
      slot++;
    }
  }

  private static void addLocal(InsnList code, VarInsnNode load, int conversion, String descriptor) {
    code.add(load);
    if (conversion != Opcodes.NOP) {
      code.add(new InsnNode(conversion));
    }
    code.add(createCall("addLocal", "(" + OBJECT + descriptor + ")" + OBJECT));
  }

  private static MethodInsnNode createCall(String name, String descriptor) {
    return new MethodInsnNode(
        Opcodes.INVOKESTATIC, Type.getInternalName(Loops.class), name, descriptor);
  }

  private static int findLine(AbstractInsnNode instruction) {
    for (AbstractInsnNode node = instruction; node != null; node = node.getPrevious()) {
      if (node instanceof LineNumberNode line) {
        return line.line;
      }
    }
    return 0;
  }
}
