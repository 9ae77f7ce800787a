package io.crashpoint.sandbox.classes;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.InstructionAdapter;

/**
 * Replaces the {@code invokedynamic} in the generated {@code hashCode} and {@code equals} of a
 * record with plain bytecode. It visits the components in the same order as JDK 17.
 */
public final class RecordMethodExpander extends ClassVisitor {
  /** The wrapper class of each primitive type, by its descriptor. */
  private static final Map<String, String> WRAPPERS =
      Map.of(
          "Z", "java/lang/Boolean",
          "B", "java/lang/Byte",
          "C", "java/lang/Character",
          "S", "java/lang/Short",
          "I", "java/lang/Integer",
          "J", "java/lang/Long",
          "F", "java/lang/Float",
          "D", "java/lang/Double");

  private final String hasherName;

  /** The static method {@code hashCode(Object)} of {@code hasher} hashes each reference. */
  public RecordMethodExpander(ClassVisitor next, Class<?> hasher) {
    super(Opcodes.ASM9, next);
    hasherName = Type.getInternalName(hasher);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    return name.equals("hashCode") || name.equals("equals") ? new SiteVisitor(next) : next;
  }

  private final class SiteVisitor extends MethodVisitor {
    private final InstructionAdapter code;

    SiteVisitor(MethodVisitor next) {
      super(Opcodes.ASM9, next);
      code = new InstructionAdapter(next);
    }

    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle bootstrap, Object... arguments) {
      if (!bootstrap.getOwner().equals("java/lang/runtime/ObjectMethods")) {
        super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
        return;
      }
      // The record's class and the names of its components precede their fields.
      List<Handle> fields = Stream.of(arguments).skip(2).map(Handle.class::cast).toList();
      if (name.equals("hashCode")) {
        emitHashCode(fields);
      } else {
        emitEquals((Type) arguments[0], fields);
      }
    }

    private void emitHashCode(List<Handle> fields) {
      code.pop();
      code.iconst(0);
      for (Handle field : fields) {
        code.iconst(31);
        code.mul(Type.INT_TYPE);
        loadField(0, field);
        String wrapper = WRAPPERS.get(field.getDesc());
        if (wrapper == null) {
          code.invokestatic(hasherName, "hashCode", "(Ljava/lang/Object;)I", false);
        } else {
          code.invokestatic(wrapper, "hashCode", "(" + field.getDesc() + ")I", false);
        }
        code.add(Type.INT_TYPE);
      }
    }

    private void emitEquals(Type recordType, List<Handle> fields) {
      Label unequal = new Label();
      Label equal = new Label();
      code.ifacmpeq(equal);
      code.load(1, InstructionAdapter.OBJECT_TYPE);
      code.instanceOf(recordType);
      code.ifeq(unequal);
      for (int index = fields.size() - 1; index >= 0; index--) {
        Handle field = fields.get(index);
        loadField(0, field);
        loadField(1, field);
        String wrapper = WRAPPERS.get(field.getDesc());
        if (wrapper == null) {
          code.invokestatic(
              "java/util/Objects", "equals", "(Ljava/lang/Object;Ljava/lang/Object;)Z", false);
          code.ifeq(unequal);
        } else {
          code.invokestatic(wrapper, "compare", "(" + field.getDesc().repeat(2) + ")I", false);
          code.ifne(unequal);
        }
      }
      markJumpTarget(equal);
      code.iconst(1);
      code.areturn(Type.BOOLEAN_TYPE);
      markJumpTarget(unequal);
      // The method's own return instruction follows.
      code.iconst(0);
    }

    private void markJumpTarget(Label label) {
      code.mark(label);
      code.visitFrame(Opcodes.F_NEW, 0, new Object[0], 0, new Object[0]);
    }

    private void loadField(int variableIndex, Handle field) {
      code.load(variableIndex, InstructionAdapter.OBJECT_TYPE);
      code.checkcast(Type.getObjectType(field.getOwner()));
      code.getfield(field.getOwner(), field.getName(), field.getDesc());
    }
  }
}
