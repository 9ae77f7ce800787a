package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.classes.ClassHierarchy;
import io.crashpoint.sandbox.files.FileCalls;
import io.crashpoint.sandbox.files.RealFiles;
import io.crashpoint.sandbox.files.XmlCalls;
import io.crashpoint.sandbox.names.NameCalls;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Calls {@link RealFiles} before each call that was not redirected and may use a real file or
 * service.
 */
final class RealFileRewriter extends CallInstrumenter {
  /**
   * Matches {@code owner.name(descriptor)} of the calls that write a real file, whatever their
   * arguments.
   */
  private static final Pattern REAL_WRITES =
      Replacements.compileAlternatives(
          "java/io/(FileOutputStream|FileWriter|RandomAccessFile|PrintStream|PrintWriter)\\.<init>\\(Ljava/(lang/String|io/File);",
          "(java/util/Formatter|javax/xml/transform/stream/StreamResult)\\.<init>\\(Ljava/(lang/String|io/File);",
          "java/io/File\\.(create|mkdir|delete|renameTo|set)",
          "java/nio/file/Files\\.createTemp\\w+\\(Ljava/lang/String;",
          "java/nio/file/FileSystems\\.newFileSystem\\(Ljava/net/URI;",
          "java/util/logging/FileHandler\\.<init>",
          "java/util/prefs/Preferences\\.(user|system)",
          "javax/imageio/(ImageIO\\.write|stream/FileImageOutputStream\\.<init>).*Ljava/io/File;",
          "com/sun/management/HotSpotDiagnosticMXBean\\.dump");

  /** Matches the calls that can write the file at a given path. */
  private static final Pattern PATH_WRITES =
      Replacements.compileAlternatives(
          "java/nio/file/(Files|spi/FileSystemProvider)\\.(write|create|delete|move|copy|set|new(Out|BufferedW|\\w*Channel))",
          "java/nio/channels/\\w*FileChannel\\.open",
          "java/nio/file/FileSystems\\.newFileSystem",
          "jdk/jfr/Recording\\.(dump|setDestination)");

  /**
   * Matches the JDK classes that use a {@code File} only as a name, or inherit the called method.
   */
  private static final Pattern NAME_USERS =
      Pattern.compile("java/io/File(Filter|nameFilter)?|java/lang/Object|java/lang/invoke/\\w+");

  /** The JDK itself creates the {@code FileHandler} that a logging configuration names. */
  private static final Pattern LOGGING_CONFIGURATION =
      Pattern.compile("java/util/logging/LogManager\\.(read|update)Configuration\\(");

  private static final Pattern NAMING_CALLS =
      Pattern.compile(
          "javax/naming/(Initial)?Context\\.[\\w<>]+\\(Ljava/(lang/String|util/Hashtable);");

  private final ClassHierarchy hierarchy;
  private final InterceptionPolicy policy;
  private final boolean isExempted;

  /**
   * A call of {@code method} in {@code owner}.
   *
   * @param problem says why the call is refused, and what to do instead
   */
  private record Check(Class<?> owner, String method, String problem) {
    Check(String method, String problem) {
      this(RealFiles.class, method, problem);
    }
  }

  RealFileRewriter(
      ClassVisitor next, ClassHierarchy hierarchy, InterceptionPolicy policy, boolean isExempted) {
    super(next);
    this.hierarchy = hierarchy;
    this.policy = policy;
    this.isExempted = isExempted;
  }

  @Override
  boolean instrumentsCall(MethodInsnNode call) {
    return isReflective(call) || isHandleLookup(call) || findCheck(call) != null;
  }

  private static boolean isHandleLookup(MethodInsnNode call) {
    return call.owner.equals("java/lang/invoke/MethodHandles$Lookup")
        && call.name.matches("find(Constructor|Static|Virtual)|unreflect(Constructor)?");
  }

  private static boolean isReflective(MethodInsnNode call) {
    return (call.owner.equals("java/lang/reflect/Method") && call.name.equals("invoke"))
        || (call.owner.equals("java/lang/reflect/Constructor") && call.name.equals("newInstance"));
  }

  private @Nullable Check findCheck(MethodInsnNode call) {
    String owner = hierarchy.findDeclaringClass(call.owner, call.name, call.desc);
    if (!isExempted && Replacements.RENAMED_CLASSES.containsKey(owner)) {
      return null;
    }
    String signature = owner + '.' + call.name + call.desc;
    String advice =
        isExempted
            ? "; remove the calling class from unmodifiedClasses, or give it a Path below the data directory"
            : "; use a Path, stream or channel below the data directory";
    if (REAL_WRITES.matcher(signature).lookingAt()) {
      return new Check("checkCall", ", which writes to the real disk" + advice);
    } else if (LOGGING_CONFIGURATION.matcher(signature).lookingAt()) {
      return new Check(
          "checkCall",
          ", which can open log files on the real disk; switch the logging configuration off in the adapter");
    } else if (!isExempted && XmlCalls.readsSource(owner, call.name, call.desc)) {
      return new Check(
          XmlCalls.class,
          "checkSources",
          " with a system id, which the JDK opens on the real machine; pass a stream");
    } else if (!isExempted && NAMING_CALLS.matcher(signature).lookingAt()) {
      return new Check(
          NameCalls.class,
          "checkNamingService",
          ", which connects to a real naming service; configure the library not to use one");
    } else if (PATH_WRITES.matcher(signature).lookingAt()
        || (!isExempted && owner.equals("java/nio/file/Files"))) {
      return new Check("checkPaths", " with a Path on the real disk" + advice);
    } else if (!isExempted
        && call.desc.substring(0, call.desc.indexOf(')')).contains("Ljava/io/File;")
        && seesRealFiles(owner)) {
      return new Check(
          "checkCall",
          " with a File, which names a real file in the JDK and in unmodifiedClasses" + advice);
    }
    return null;
  }

  private boolean seesRealFiles(String owner) {
    return hierarchy.isTargetClass(owner)
        ? policy.isUnmodified(owner.replace('/', '.'))
        : !owner.startsWith(Type.getInternalName(FileCalls.class).replaceFirst("\\w+/\\w+$", ""))
            && !VirtualCalls.isDispatcher(owner)
            && !NAME_USERS.matcher(owner).matches();
  }

  @Override
  void emitCall(MethodInsnNode call, MethodVisitor next, int freeSlot) {
    if (isHandleLookup(call)) {
      call.accept(next);
      CallRewriter.emitRuntimeCall(
          next,
          RealFiles.class,
          "guardHandle",
          "(Ljava/lang/invoke/MethodHandle;)Ljava/lang/invoke/MethodHandle;");
      return;
    }
    int[] slots = storeArguments(call, next, freeSlot);
    if (isReflective(call)) {
      next.visitInsn(Opcodes.DUP);
      next.visitVarInsn(Opcodes.ALOAD, slots[slots.length - 1]);
      CallRewriter.emitRuntimeCall(
          next,
          RealFiles.class,
          "checkReflection",
          "(Ljava/lang/reflect/Executable;[Ljava/lang/Object;)V");
    } else {
      emitCheck(Objects.requireNonNull(findCheck(call)), call, next, slots);
    }
    loadArguments(call, next, slots);
    call.accept(next);
  }

  private static void emitCheck(Check check, MethodInsnNode call, MethodVisitor next, int[] slots) {
    Type[] types = Type.getArgumentTypes(call.desc);
    // The last element is the receiver, if that is a File or a parser.
    boolean passesReceiver =
        (call.owner.equals("java/io/File") && call.getOpcode() == Opcodes.INVOKEVIRTUAL)
            || (check.owner == XmlCalls.class && call.getOpcode() != Opcodes.INVOKESTATIC);
    next.visitInsn(passesReceiver ? Opcodes.DUP : Opcodes.ACONST_NULL);
    next.visitLdcInsn(types.length + 1);
    next.visitTypeInsn(Opcodes.ANEWARRAY, "java/lang/Object");
    // receiver, array -> array, array, index, receiver -> array
    next.visitInsn(Opcodes.DUP_X1);
    next.visitInsn(Opcodes.SWAP);
    next.visitLdcInsn(types.length);
    next.visitInsn(Opcodes.SWAP);
    next.visitInsn(Opcodes.AASTORE);
    for (int index = 0; index < types.length; index++) {
      if (types[index].getSort() == Type.OBJECT) {
        next.visitInsn(Opcodes.DUP);
        next.visitLdcInsn(index);
        next.visitVarInsn(Opcodes.ALOAD, slots[index]);
        next.visitInsn(Opcodes.AASTORE);
      }
    }
    next.visitLdcInsn("call of " + call.owner.replace('/', '.') + '.' + call.name + check.problem);
    CallRewriter.emitRuntimeCall(
        next, check.owner, check.method, "([Ljava/lang/Object;Ljava/lang/String;)V");
  }
}
