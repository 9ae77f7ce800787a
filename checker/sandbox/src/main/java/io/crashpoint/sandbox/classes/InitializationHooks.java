package io.crashpoint.sandbox.classes;

import io.crashpoint.sandbox.threads.DiscardedWrites;
import io.crashpoint.sandbox.threads.StaticFields;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Inserts the runtime calls around class initializations that the JVM performs only once. */
public final class InitializationHooks {
  private InitializationHooks() {}

  /** Encloses the static initializer of {@code enumClass} in calls of {@link DiscardedWrites}. */
  public static void detectDiscardedWrites(ClassNode enumClass, @Nullable MethodNode initializer) {
    if (initializer == null) {
      return;
    }
    String detector = Type.getInternalName(DiscardedWrites.class);
    InsnList instructions = initializer.instructions;
    instructions.insert(
        new MethodInsnNode(
            Opcodes.INVOKESTATIC, detector, "startDetection", "(Ljava/lang/Class;)V"));
    instructions.insert(new LdcInsnNode(Type.getObjectType(enumClass.name)));
    for (AbstractInsnNode instruction : instructions.toArray()) {
      if (instruction.getOpcode() == Opcodes.RETURN) {
        instructions.insertBefore(
            instruction,
            new MethodInsnNode(Opcodes.INVOKESTATIC, detector, "finishDetection", "()V"));
      }
    }
  }

  /** If {@code call} initializes a class, makes it run the initializer in the calling node too. */
  public static void followReflectiveInitialization(InsnList instructions, MethodInsnNode call) {
    String signature = call.owner + '.' + call.name + call.desc;
    InsnList epilogue = new InsnList();
    if (signature.startsWith("java/lang/Class.forName(Ljava/lang/String;Z")) {
      // name, flag, loader -> flag, loader, name, flag, loader
      instructions.insertBefore(call, new InsnNode(Opcodes.DUP2_X1));
      // flag, loader, class -> class, flag
      epilogue.add(new InsnNode(Opcodes.DUP_X2));
      epilogue.add(new InsnNode(Opcodes.POP2));
    } else if (signature.startsWith("java/lang/Class.forName(Ljava/lang/String;)")
        || signature.startsWith("java/lang/invoke/MethodHandles$Lookup.ensureInitialized(")) {
      epilogue.add(new InsnNode(Opcodes.ICONST_1));
    } else {
      return;
    }
    epilogue.add(
        new MethodInsnNode(
            Opcodes.INVOKESTATIC,
            Type.getInternalName(StaticFields.class),
            "initializeClass",
            "(Ljava/lang/Class;Z)Ljava/lang/Class;"));
    instructions.insert(call, epilogue);
  }
}
