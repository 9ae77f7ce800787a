package io.crashpoint.desugar;

import io.crashpoint.sandbox.classes.HandleCalls;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** The class that {@link java.lang.invoke.LambdaMetafactory} would generate for one call site. */
final class LambdaClass extends ClassNode {
  private static final String FACTORY_METHOD = "create$";
  private static final String INSTANCE_FIELD = "INSTANCE";

  private final InvokeDynamicInsnNode site;
  private final Type ownType;
  private final Type interfaceType;
  private final Type[] capturedTypes;
  private final Method constructor;

  LambdaClass(String internalName, InvokeDynamicInsnNode site) {
    super(Opcodes.ASM9);
    this.site = site;
    ownType = Type.getObjectType(internalName);
    interfaceType = Type.getReturnType(site.desc);
    capturedTypes = Type.getArgumentTypes(site.desc);
    constructor = new Method("<init>", Type.VOID_TYPE, capturedTypes);
    String[] interfaceNames = {interfaceType.getInternalName()};
    int flags = Opcodes.ACC_FINAL | Opcodes.ACC_SYNTHETIC;
    visit(Opcodes.V17, flags, internalName, null, "java/lang/Object", interfaceNames);
    addConstructor();
    addFactory();
    addInterfaceMethod((Type) site.bsmArgs[0], (Handle) site.bsmArgs[1], (Type) site.bsmArgs[2]);
  }

  /** A lambda that is serializable, or has several interfaces, has another bootstrap method. */
  static boolean canReplace(InvokeDynamicInsnNode site) {
    return site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
        && site.bsm.getName().equals("metafactory");
  }

  /** Returns the instruction that replaces the call site. */
  AbstractInsnNode createInstantiation() {
    return capturedTypes.length == 0
        ? new FieldInsnNode(Opcodes.GETSTATIC, name, INSTANCE_FIELD, interfaceType.getDescriptor())
        : new MethodInsnNode(Opcodes.INVOKESTATIC, name, FACTORY_METHOD, site.desc);
  }

  private void addConstructor() {
    GeneratorAdapter code = startMethod(Opcodes.ACC_PRIVATE, constructor);
    code.loadThis();
    code.invokeConstructor(Type.getType(Object.class), new Method("<init>", "()V"));
    for (int index = 0; index < capturedTypes.length; index++) {
      visitField(
          Opcodes.ACC_FINAL, getFieldName(index), capturedTypes[index].getDescriptor(), null, null);
      code.loadThis();
      code.loadArg(index);
      code.putField(ownType, getFieldName(index), capturedTypes[index]);
    }
    code.returnValue();
  }

  /** A lambda that captures nothing has one instance, which the static initializer creates. */
  private void addFactory() {
    boolean isSingleton = capturedTypes.length == 0;
    Method factory =
        isSingleton ? new Method("<clinit>", "()V") : new Method(FACTORY_METHOD, site.desc);
    GeneratorAdapter code = startMethod(Opcodes.ACC_STATIC, factory);
    code.newInstance(ownType);
    code.dup();
    code.loadArgs();
    code.invokeConstructor(ownType, constructor);
    if (isSingleton) {
      int flags = Opcodes.ACC_STATIC | Opcodes.ACC_FINAL;
      visitField(flags, INSTANCE_FIELD, interfaceType.getDescriptor(), null, null);
      code.putStatic(ownType, INSTANCE_FIELD, interfaceType);
    }
    code.returnValue();
  }

  /** {@code dynamicType} is {@code erasedType} with the type arguments of the call site. */
  private void addInterfaceMethod(Type erasedType, Handle target, Type dynamicType) {
    GeneratorAdapter code =
        startMethod(Opcodes.ACC_PUBLIC, new Method(site.name, erasedType.getDescriptor()));
    Type targetOwner = Type.getObjectType(target.getOwner());
    List<Type> operandTypes = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
    Type resultType = Type.getReturnType(target.getDesc());
    if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
      code.newInstance(targetOwner);
      code.dup();
      resultType = targetOwner;
    } else if (target.getTag() != Opcodes.H_INVOKESTATIC) {
      operandTypes.add(0, targetOwner);
    }
    for (int index = 0; index < capturedTypes.length; index++) {
      code.loadThis();
      code.getField(ownType, getFieldName(index), capturedTypes[index]);
    }
    for (int index = 0; index < erasedType.getArgumentCount(); index++) {
      Type argumentType = dynamicType.getArgumentTypes()[index];
      code.loadArg(index);
      convertValue(code, erasedType.getArgumentTypes()[index], argumentType);
      Type operandType = operandTypes.get(capturedTypes.length + index);
      // An upcast needs no instruction, and its type may not be accessible.
      if (isPrimitive(argumentType) || isPrimitive(operandType)) {
        convertValue(code, argumentType, operandType);
      }
    }
    HandleCalls.createCall(target).accept(code);
    // A void method returns with the result of its target still on the operand stack.
    if (!erasedType.getReturnType().equals(Type.VOID_TYPE)) {
      convertValue(code, resultType, erasedType.getReturnType());
    }
    code.returnValue();
  }

  private static void convertValue(GeneratorAdapter code, Type source, Type target) {
    if (source.equals(target)) {
      return;
    }
    if (isPrimitive(source) && isPrimitive(target)) {
      code.cast(source, target);
    } else if (isPrimitive(source)) {
      code.valueOf(source);
    } else if (source.equals(Type.getType(Character.class)) && isPrimitive(target)) {
      code.unbox(Type.CHAR_TYPE);
      code.cast(Type.CHAR_TYPE, target);
    } else if (isPrimitive(target)) {
      code.unbox(target);
    } else {
      code.checkCast(target);
    }
  }

  private static boolean isPrimitive(Type type) {
    return type.getSort() < Type.ARRAY;
  }

  private static String getFieldName(int index) {
    return "captured" + index;
  }

  private GeneratorAdapter startMethod(int flags, Method method) {
    return new GeneratorAdapter(flags, method, null, null, this);
  }
}
