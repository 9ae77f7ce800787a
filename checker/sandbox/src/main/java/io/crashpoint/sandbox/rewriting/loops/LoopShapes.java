package io.crashpoint.sandbox.rewriting.loops;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Tells a loop that works through data from one that may wait for another thread. */
final class LoopShapes {
  /** Matches {@code owner.name} of the calls that consume an element of their receiver. */
  private static final Pattern CURSOR_CALLS =
      Pattern.compile(
          ".*\\.(next|nextElement|previous|hasNext|hasRemaining|pop|remove(First|Last)?|read(Unsigned)?(Byte|Short|Char|Int|Long|Line)?)"
              + "|java/nio/\\w+Buffer\\.(get|put)\\w*|java/util/(ArrayDeque|LinkedList|PriorityQueue|Tree\\w+)\\.poll\\w*");

  private static final Set<Integer> ADDITIONS =
      Set.of(Opcodes.IADD, Opcodes.ISUB, Opcodes.LADD, Opcodes.LSUB);

  private LoopShapes() {}

  /**
   * Returns whether the loop of {@code backEdge}, without its nested loops, moves a counter or a
   * cursor, or assigns a local variable that its next iteration reads.
   *
   * @param backEdges all back edges in {@code instructions}
   */
  static boolean isAdvancing(
      JumpInsnNode backEdge, List<JumpInsnNode> backEdges, InsnList instructions) {
    // The body is read backward. A slot is carried if its first access is a load, and a store
    // follows.
    Set<Integer> storedSlots = new HashSet<>();
    Set<Integer> carriedSlots = new HashSet<>();
    int startIndex = instructions.indexOf(backEdge.label);
    int index = instructions.indexOf(backEdge) - 1;
    while (index > startIndex) {
      AbstractInsnNode node = instructions.get(index--);
      if (movesCursor(node)) {
        return true;
      } else if (node instanceof JumpInsnNode jump
          && instructions.indexOf(jump.label) > startIndex
          && backEdges.contains(jump)) {
        index = instructions.indexOf(jump.label);
      } else if (node instanceof VarInsnNode access && access.getOpcode() >= Opcodes.ISTORE) {
        storedSlots.add(access.var);
        carriedSlots.remove(access.var);
      } else if (node instanceof VarInsnNode access && storedSlots.contains(access.var)) {
        carriedSlots.add(access.var);
      }
    }
    return !carriedSlots.isEmpty();
  }

  private static boolean movesCursor(AbstractInsnNode node) {
    return node.getOpcode() == Opcodes.IINC
        || (node.getOpcode() == Opcodes.PUTFIELD
            && ADDITIONS.contains(node.getPrevious().getOpcode()))
        || (node instanceof MethodInsnNode call
            && CURSOR_CALLS.matcher(call.owner + '.' + call.name).matches());
  }
}
