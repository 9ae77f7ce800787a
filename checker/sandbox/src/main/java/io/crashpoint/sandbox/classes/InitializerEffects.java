package io.crashpoint.sandbox.classes;

import java.util.Arrays;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Decides whether a static initializer only computes constants, which all incarnations can share.
 */
public final class InitializerEffects {
  /** Matches the descriptors of the types whose values all incarnations can share. */
  private static final Pattern IMMUTABLE_TYPES =
      Pattern.compile(
          String.join(
              "|",
              "[ZBCSIJFD]",
              "Ljava/lang/(String|Boolean|Integer|Long|Double|Class|invoke/(Var|Method)Handle);",
              "Ljava/(util/regex/Pattern|time/Duration|nio/charset/Charset|nio/ByteOrder);",
              "Ljava/util/concurrent/(TimeUnit|atomic/\\w+FieldUpdater);",
              "L(org/slf4j/Logger|java/lang/System\\$Logger);"));

  /**
   * Matches {@code owner.name} of the JDK's methods that only compute, unless they are among the
   * {@link #STATEFUL_JDK_CALLS}. Any other may depend on the node.
   */
  private static final Pattern PURE_JDK_CALLS =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(Boolean|Byte|Character|Short|Integer|Long|Float|Double|Number|(Strict)?Math)[.$]",
              "java/lang/(String\\w*|CharSequence|Comparable|Iterable|Enum|Record|Object|Class\\w*|Package|Module)\\.",
              "java/lang/(Throwable|\\w*Exception|\\w*Error|\\w*ThreadLocal)\\.",
              "java/lang/System\\.(arraycopy|lineSeparator|getenv|getLogger|getSecurityManager)$",
              "java/lang/Runtime(\\.(getRuntime|availableProcessors|maxMemory|version)$|\\$Version\\.)",
              "java/lang/(annotation|constant|invoke|ref|reflect)/",
              "java/(io|math|nio|text|time|util)/",
              "java/net/(URI|URLEncoder|URLDecoder|IDN)\\.",
              "java/security/(AccessController|MessageDigest)\\."));

  /** Matches {@code owner.name} of those among them that change or read the state of a node. */
  private static final Pattern STATEFUL_JDK_CALLS =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/\\w+\\.(get(Boolean|Integer|Long)|random)$",
              "java/util/\\w+\\.(setDefault|randomUUID|shuffle)$",
              "java/util/(Date\\.<init>|\\w*Calendar\\.)",
              "java/time/(Clock\\.|InstantSource\\.|[\\w/]+\\.(now|dateNow)$)",
              "java/[\\w/]*Random\\w*\\.",
              "java/io/File\\.(?!(<init>|getName|getPath|getParent|getParentFile|toString)$)",
              "java/(io/File\\w+|nio/file/File(s|Store)|nio/channels/[\\w/]+)\\.",
              "java/nio/file/Path\\.toRealPath"));

  private final ClassFiles classFiles;
  private final Predicate<String> ownsState;

  /** {@code ownsState} selects, by internal name, the classes that incarnations must not share. */
  public InitializerEffects(ClassFiles classFiles, Predicate<String> ownsState) {
    this.classFiles = classFiles;
    this.ownsState = ownsState;
  }

  public static boolean isImmutableType(String descriptor) {
    return IMMUTABLE_TYPES.matcher(descriptor).matches();
  }

  public @Nullable ClassNode readClass(String name) {
    ClassReader reader = classFiles.readOutline(name);
    if (reader == null) {
      return null;
    }
    ClassNode node = new ClassNode();
    reader.accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    return node;
  }

  public static @Nullable MethodNode findInitializer(ClassNode node) {
    return node.methods.stream()
        .filter(method -> method.name.equals("<clinit>"))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether the initializer of {@code node} may read or change the state of a node. Adds
   * the classes on which the answer depends to {@code inspectedNames}.
   */
  public boolean hasEffects(ClassNode node, Set<String> inspectedNames) {
    MethodNode initializer = findInitializer(node);
    return initializer != null
        && Arrays.stream(initializer.instructions.toArray())
            .anyMatch(instruction -> usesNodeState(node.name, instruction, inspectedNames));
  }

  private boolean usesNodeState(
      String className, AbstractInsnNode instruction, Set<String> inspectedNames) {
    if (instruction instanceof MethodInsnNode call) {
      String method = call.owner + '.' + call.name;
      return call.owner.startsWith("java/")
          ? !PURE_JDK_CALLS.matcher(method).lookingAt()
              || STATEFUL_JDK_CALLS.matcher(method).lookingAt()
          : !call.owner.equals("org/slf4j/LoggerFactory");
    } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
      return Arrays.stream(lambda.bsmArgs)
          .anyMatch(
              argument ->
                  argument instanceof Handle handle
                      && usesNodeState(className, HandleCalls.createCall(handle), inspectedNames));
    }
    return instruction instanceof FieldInsnNode field
        && !field.owner.startsWith("java/")
        && !(isImmutableType(field.desc)
            && (field.owner.equals(className) || isConstant(field, inspectedNames)));
  }

  /**
   * Returns whether {@code access} reads a final field of a class whose initialization has no
   * effects in a node. An initializer in {@code inspectedNames} is skipped, which ends cycles.
   */
  private boolean isConstant(FieldInsnNode access, Set<String> inspectedNames) {
    boolean isInspected = !inspectedNames.add(access.owner);
    ClassNode owner = readClass(access.owner);
    if (owner == null
        || owner.fields.stream()
            .noneMatch(
                field ->
                    field.name.equals(access.name) && (field.access & Opcodes.ACC_FINAL) != 0)) {
      return false;
    } else if (isInspected
        || !ownsState.test(owner.name)
        || (owner.access & Opcodes.ACC_ENUM) != 0) {
      return true;
    }
    return owner.superName.startsWith("java/") && !hasEffects(owner, inspectedNames);
  }
}
