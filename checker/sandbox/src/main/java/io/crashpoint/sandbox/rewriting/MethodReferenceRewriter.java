package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.classes.HandleCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Turns a reference to an intercepted method into a reference to a new bridge method, whose body
 * the later rewriters treat like any other.
 */
final class MethodReferenceRewriter extends ClassVisitor {
  private final Predicate<MethodInsnNode> isRewritten;
  private final List<Bridge> bridges = new ArrayList<>();
  private String className = "";
  private boolean isInterface;

  private record Bridge(Handle bridge, Handle target, int lineNumber) {}

  MethodReferenceRewriter(ClassVisitor next, Predicate<MethodInsnNode> isRewritten) {
    super(Opcodes.ASM9, next);
    this.isRewritten = isRewritten;
  }

  @Override
  public void visit(
      int version,
      int access,
      String name,
      @Nullable String signature,
      String superName,
      String[] interfaces) {
    className = name;
    isInterface = (access & Opcodes.ACC_INTERFACE) != 0;
    super.visit(version, access, name, signature, superName, interfaces);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    return new ReferenceVisitor(super.visitMethod(access, name, descriptor, signature, exceptions));
  }

  @Override
  public void visitEnd() {
    bridges.forEach(this::emitBridge);
    super.visitEnd();
  }

  /**
   * Returns a handle to a bridge if {@code target} is intercepted, and otherwise {@code target}.
   *
   * @param capturedTypes starts with the receiver of a bound reference, whose type the bridge must
   *     declare exactly
   */
  private Handle bridgeHandle(Handle target, Type[] capturedTypes, int lineNumber) {
    String owner = target.getOwner();
    String descriptor = target.getDesc();
    if (target.getTag() == Opcodes.H_INVOKESPECIAL
        || !isRewritten.test(HandleCalls.createCall(target))) {
      return target;
    }
    String bridgeDescriptor =
        switch (target.getTag()) {
          case Opcodes.H_INVOKESTATIC -> descriptor;
          case Opcodes.H_NEWINVOKESPECIAL ->
              Type.getMethodDescriptor(
                  Type.getObjectType(owner), Type.getArgumentTypes(descriptor));
          default ->
              CallRewriter.prependReceiver(
                  capturedTypes.length == 0 ? owner : capturedTypes[0].getInternalName(),
                  descriptor);
        };
    String bridgeName = "methodReference$" + bridges.size();
    Handle bridge =
        new Handle(Opcodes.H_INVOKESTATIC, className, bridgeName, bridgeDescriptor, isInterface);
    bridges.add(new Bridge(bridge, target, lineNumber));
    return bridge;
  }

  private void emitBridge(Bridge plan) {
    int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;
    String name = plan.bridge.getName();
    String descriptor = plan.bridge.getDesc();
    GeneratorAdapter method =
        new GeneratorAdapter(
            super.visitMethod(access, name, descriptor, null, null), access, name, descriptor);
    Handle target = plan.target;
    method.visitCode();
    method.visitLineNumber(plan.lineNumber, method.mark());
    if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
      method.newInstance(Type.getObjectType(target.getOwner()));
      method.dup();
    }
    method.loadArgs();
    HandleCalls.createCall(target).accept(method);
    method.returnValue();
    method.visitMaxs(0, Type.getArgumentsAndReturnSizes(descriptor) >> 2);
    method.visitEnd();
  }

  private final class ReferenceVisitor extends MethodVisitor {
    private int lineNumber;

    ReferenceVisitor(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitLineNumber(int line, Label start) {
      lineNumber = line;
      super.visitLineNumber(line, start);
    }

    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle bootstrap, Object... arguments) {
      Object[] rewritten = arguments.clone();
      if (bootstrap.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
        rewritten[1] =
            bridgeHandle((Handle) arguments[1], Type.getArgumentTypes(descriptor), lineNumber);
      }
      super.visitInvokeDynamicInsn(name, descriptor, bootstrap, rewritten);
    }
  }
}
