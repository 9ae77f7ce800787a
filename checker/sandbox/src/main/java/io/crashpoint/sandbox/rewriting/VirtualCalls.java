package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.runtime.Overrides;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.ClassNode;

/**
 * Keeps the virtual dispatch of replaced methods. For each JDK class that has any, a generated
 * dispatcher calls the receiver's override if the target has one, and otherwise the replacement.
 */
final class VirtualCalls {
  private static final String SUFFIX = "$$Dispatcher";

  private VirtualCalls() {}

  /** The prefix keeps the dispatcher's frames from counting as the target's. */
  static String getDispatcherName(String owner) {
    return Sandbox.RELOCATION_PREFIX + owner + SUFFIX;
  }

  static boolean isDispatcher(String name) {
    return name.startsWith(Sandbox.RELOCATION_PREFIX) && name.endsWith(SUFFIX);
  }

  /** Returns whether a subclass of {@code owner} can override what {@code replacement} replaces. */
  static boolean isOverridable(String owner, Method replacement) {
    Class<?>[] types = replacement.getParameterTypes();
    if (types.length == 0
        || !Type.getInternalName(types[0]).equals(owner)
        || Modifier.isFinal(types[0].getModifiers())) {
      return false;
    }
    try {
      Method original =
          types[0].getMethod(replacement.getName(), Arrays.copyOfRange(types, 1, types.length));
      return !Modifier.isFinal(original.getModifiers());
    } catch (NoSuchMethodException staticMethod) {
      return false;
    }
  }

  /** Returns the dispatcher with the internal name {@code name}. */
  static ClassNode createDispatcher(String name) {
    String owner =
        name.substring(Sandbox.RELOCATION_PREFIX.length(), name.length() - SUFFIX.length());
    ClassNode node = new ClassNode();
    node.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, name, null, "java/lang/Object", null);
    Replacements.listReplacements(owner).stream()
        .filter(replacement -> isOverridable(owner, replacement))
        .forEach(replacement -> addMethod(node, replacement));
    return node;
  }

  private static void addMethod(ClassNode node, Method replacement) {
    int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC;
    String name = replacement.getName();
    String descriptor = Type.getMethodDescriptor(replacement);
    String virtualDescriptor = "(" + descriptor.substring(descriptor.indexOf(';') + 1);
    Class<?> owner = replacement.getParameterTypes()[0];
    GeneratorAdapter code =
        new GeneratorAdapter(
            node.visitMethod(access, name, descriptor, null, null), access, name, descriptor);
    Label noOverride = new Label();
    code.loadArg(0);
    code.push(name + virtualDescriptor);
    CallRewriter.emitRuntimeCall(
        code, Overrides.class, "hasOverride", "(Ljava/lang/Object;Ljava/lang/String;)Z");
    code.visitJumpInsn(Opcodes.IFEQ, noOverride);
    code.loadArgs();
    code.visitMethodInsn(
        owner.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL,
        Type.getInternalName(owner),
        name,
        virtualDescriptor,
        owner.isInterface());
    code.returnValue();
    code.visitLabel(noOverride);
    code.getDelegate().visitFrame(Opcodes.F_SAME, 0, null, 0, null);
    code.loadArgs();
    CallRewriter.emitRuntimeCall(code, replacement.getDeclaringClass(), name, descriptor);
    code.returnValue();
  }
}
