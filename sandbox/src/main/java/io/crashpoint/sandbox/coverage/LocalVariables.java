package io.crashpoint.sandbox.coverage;

import java.util.Collections;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.MethodNode;

/** Adds local variables to methods that were read with expanded frames. */
public final class LocalVariables {
  private LocalVariables() {}

  /**
   * Returns the index of a new variable, which the caller must set at the start of {@code method}.
   *
   * @param frameType the variable's one-slot type, as a {@link FrameNode} holds it
   */
  public static int declareVariable(MethodNode method, Object frameType) {
    int variable = method.maxLocals++;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof FrameNode frame) {
        int slotCount = 0;
        for (Object type : frame.local) {
          slotCount += Opcodes.LONG.equals(type) || Opcodes.DOUBLE.equals(type) ? 2 : 1;
        }
        frame.local.addAll(Collections.nCopies(variable - slotCount, Opcodes.TOP));
        frame.local.add(frameType);
      }
    }
    return variable;
  }
}
