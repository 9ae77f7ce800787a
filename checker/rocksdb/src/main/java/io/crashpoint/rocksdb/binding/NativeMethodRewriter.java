package io.crashpoint.rocksdb.binding;

import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Gives each native method of rocksdbjni a body, and leaves its Java code as it is. The body passes
 * its class, its name with its descriptor, and its arguments to {@code bridge.callNative}, which
 * has the parameters of {@link NativeMethods#callNative} from {@code owner} on.
 */
public final class NativeMethodRewriter {
  public static final String PACKAGE_PREFIX = "org.rocksdb.";

  private static final Method CALL_NATIVE =
      Method.getMethod("Object callNative(Class, String, Object[])");

  /** The Java methods that load the native library, or return what that load has stored. */
  private static final Set<String> LOADER_METHODS = Set.of("loadLibrary", "rocksdbVersion");

  private NativeMethodRewriter() {}

  public static byte[] rewriteClass(byte[] classFile, Class<?> bridge) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, 0);
    node.methods.replaceAll(
        method ->
            (method.access & Opcodes.ACC_NATIVE) != 0 || LOADER_METHODS.contains(method.name)
                ? createReplacement(node.name, method, bridge)
                : method);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    node.accept(writer);
    return writer.toByteArray();
  }

  private static MethodNode createReplacement(String owner, MethodNode original, Class<?> bridge) {
    MethodNode method =
        new MethodNode(
            original.access & ~Opcodes.ACC_NATIVE,
            original.name,
            original.desc,
            original.signature,
            original.exceptions.toArray(String[]::new));
    GeneratorAdapter code = new GeneratorAdapter(method, method.access, method.name, method.desc);
    code.push(Type.getObjectType(owner));
    code.push(owner.substring(PACKAGE_PREFIX.length()) + "." + method.name + method.desc);
    code.loadArgArray();
    code.invokeStatic(Type.getType(bridge), CALL_NATIVE);
    code.unbox(code.getReturnType());
    code.returnValue();
    return method;
  }
}
