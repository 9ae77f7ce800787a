package io.crashpoint.sandbox.relocation;

import io.crashpoint.sandbox.concurrent.FutureState;
import io.crashpoint.sandbox.concurrent.JdkInternals;
import io.crashpoint.sandbox.concurrent.SimulatedInheritableThreadLocal;
import io.crashpoint.sandbox.concurrent.SimulatedLockSupport;
import io.crashpoint.sandbox.concurrent.SimulatedOwnableSynchronizer;
import io.crashpoint.sandbox.concurrent.SimulatedScopedValue;
import io.crashpoint.sandbox.concurrent.SimulatedThread;
import io.crashpoint.sandbox.concurrent.SimulatedThreadFactory;
import io.crashpoint.sandbox.concurrent.SimulatedThreadGroup;
import io.crashpoint.sandbox.concurrent.SimulatedThreadLocal;
import io.crashpoint.sandbox.concurrent.StrongReferences;
import io.crashpoint.sandbox.concurrent.ThreadBuilder;
import io.crashpoint.sandbox.files.NodeLogHandler;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Points a threaded target at simulated threads. It renames the JDK classes that have a simulated
 * counterpart, and moves {@code java.util.concurrent} into the target's loader, where it is
 * rewritten like the library. That copy is always Java 17's, which the build unpacks from a Maven
 * artifact, so a schedule does not depend on the running JDK (journal/thread-scheduler.md).
 */
public final class Relocation extends Remapper {
  private static final String PREFIX = Sandbox.RELOCATION_PREFIX;
  private static final String COLLECTIONS = "java/util/Collections";
  private static final String FINALIZABLE_EXECUTOR =
      "java/util/concurrent/Executors$FinalizableDelegatedExecutorService";
  private static final Pattern RELOCATED_CLASSES =
      Pattern.compile(
          "java/util/(Timer(Task|Thread|\\$.*)?|TaskQueue|WeakHashMap|Collections\\$Synchronized\\w+"
              + "|concurrent/(?!atomic/|\\w+Exception$"
              + "|(TimeUnit|ConcurrentMap|Callable|CompletionStage|Executor|ThreadLocalRandom)$).*)");
  private static final Map<String, Class<?>> RENAMED_CLASSES =
      Map.ofEntries(
          Map.entry("java/lang/Thread", SimulatedThread.class),
          Map.entry(
              "java/lang/Thread$UncaughtExceptionHandler",
              SimulatedThread.UncaughtExceptionHandler.class),
          Map.entry("java/lang/Thread$Builder", ThreadBuilder.class),
          Map.entry("java/lang/Thread$Builder$OfPlatform", ThreadBuilder.OfPlatform.class),
          Map.entry("java/lang/Thread$Builder$OfVirtual", ThreadBuilder.OfVirtual.class),
          Map.entry("java/lang/ScopedValue", SimulatedScopedValue.class),
          Map.entry("java/lang/ScopedValue$Carrier", SimulatedScopedValue.Carrier.class),
          Map.entry("java/lang/ScopedValue$CallableOp", SimulatedScopedValue.CallableOp.class),
          Map.entry("java/util/concurrent/ThreadFactory", SimulatedThreadFactory.class),
          Map.entry("java/util/concurrent/Future$State", FutureState.class),
          Map.entry("java/util/logging/ConsoleHandler", NodeLogHandler.class),
          Map.entry("java/util/logging/FileHandler", NodeLogHandler.class),
          Map.entry("java/lang/ThreadGroup", SimulatedThreadGroup.class),
          Map.entry("java/lang/ThreadLocal", SimulatedThreadLocal.class),
          Map.entry("java/lang/InheritableThreadLocal", SimulatedInheritableThreadLocal.class),
          Map.entry("java/lang/ref/WeakReference", StrongReferences.Weak.class),
          Map.entry("java/lang/ref/SoftReference", StrongReferences.Soft.class),
          Map.entry("java/lang/ref/PhantomReference", StrongReferences.Phantom.class),
          Map.entry("java/lang/ref/Cleaner", StrongReferences.IdleCleaner.class),
          Map.entry("jdk/internal/ref/CleanerFactory", StrongReferences.IdleCleaner.class),
          Map.entry("java/util/concurrent/locks/LockSupport", SimulatedLockSupport.class),
          Map.entry(
              "java/util/concurrent/locks/AbstractOwnableSynchronizer",
              SimulatedOwnableSynchronizer.class),
          Map.entry("jdk/internal/misc/Unsafe", JdkInternals.class),
          Map.entry("jdk/internal/access/SharedSecrets", JdkInternals.class),
          Map.entry(
              "jdk/internal/access/JavaObjectInputStreamAccess", JdkInternals.StreamAccess.class),
          Map.entry("jdk/internal/util/ArraysSupport", JdkInternals.class));

  private Relocation() {
    super(Opcodes.ASM9);
  }

  /** Returns the class file of the JDK class that is relocated to {@code name}, or null. */
  public static byte @Nullable [] readJdkClass(String name) {
    ClassNode original =
        isRelocated(name) ? Backports.findClass(name.substring(PREFIX.length())) : null;
    if (original == null) {
      return null;
    }
    ClassNode node =
        SynchronizedSubclasses.CLASSES.contains(original.name)
            ? SynchronizedSubclasses.createSubclass(original)
            : CollectionCopies.adaptClass(original);
    return relocateNames(node::accept);
  }

  /** Returns the binary name of the class that a threaded target gets for {@code className}. */
  public static String mapClassName(String className) {
    return new Relocation().map(className.replace('.', '/')).replace('/', '.');
  }

  public static boolean isRelocated(String internalName) {
    return internalName.startsWith(PREFIX);
  }

  /** Returns {@code classFile} with every name of a renamed or relocated class replaced. */
  public static byte[] relocateNames(byte[] classFile) {
    return relocateNames(visitor -> new ClassReader(classFile).accept(visitor, 0));
  }

  private static byte[] relocateNames(Consumer<ClassVisitor> source) {
    ClassNode node = new ClassNode();
    source.accept(new ClassRemapper(node, new Relocation()));
    if (node.name.equals(COLLECTIONS)) {
      // Only the wrappers are relocated: their monitors must be the ones that the library enters.
      node.name = PREFIX + COLLECTIONS;
      node.fields.clear();
      node.methods.removeIf(method -> !method.name.startsWith("synchronized"));
    }
    if (node.name.startsWith(PREFIX + COLLECTIONS)) {
      node.innerClasses.clear();
      node.nestMembers = null;
      node.nestHostClass = null;
    }
    if (node.name.equals(PREFIX + "java/util/concurrent/ForkJoinPool")) {
      removePoolNumbers(node);
    }
    if (node.name.equals(PREFIX + "java/util/concurrent/locks/StampedLock")) {
      // The scheduler learns of every other lock through this superclass.
      JdkClassFiles.replaceSuperclass(
          node, Type.getInternalName(SimulatedOwnableSynchronizer.class));
    }
    if (node.name.equals(PREFIX + FINALIZABLE_EXECUTOR)) {
      // No finalizer runs, but the collector would keep the whole finished run for this one.
      node.methods.removeIf(method -> method.name.equals("finalize"));
    }
    hideParallelRuns(node);
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call && createsWrapper(call.owner, call.name)) {
          call.owner = PREFIX + COLLECTIONS;
        } else if (instruction instanceof InvokeDynamicInsnNode reference) {
          Arrays.asList(reference.bsmArgs).replaceAll(Relocation::relocateWrapperHandle);
        }
      }
    }
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }

  private static boolean createsWrapper(String owner, String methodName) {
    return owner.equals(COLLECTIONS) && methodName.startsWith("synchronized");
  }

  private static Object relocateWrapperHandle(Object argument) {
    return argument instanceof Handle handle && createsWrapper(handle.getOwner(), handle.getName())
        ? new Handle(
            handle.getTag(), PREFIX + COLLECTIONS, handle.getName(), handle.getDesc(), false)
        : argument;
  }

  /** Keeps a run from noticing that a parallel run is initializing an object that both share. */
  private static void hideParallelRuns(ClassNode node) {
    for (MethodNode method : node.methods) {
      switch (node.name + "." + method.name) {
        // No node switches threads here, so the yield waits for another run. It must take no
        // virtual time.
        case PREFIX + "java/util/concurrent/ConcurrentHashMap.initTable" ->
            JdkClassFiles.listCalls(method).stream()
                .filter(call -> call.name.equals("yield"))
                .forEach(method.instructions::remove);

        // Until its provider is bound, it returns loggers that share one blocking queue.
        case "org/slf4j/LoggerFactory.getILoggerFactory" ->
            method.access |= Opcodes.ACC_SYNCHRONIZED;
        default -> {}
      }
    }
  }

  /** The counter of pools is used through a handle, which cannot reach an incarnation's field. */
  private static void removePoolNumbers(ClassNode pool) {
    // A field with a constant value stays in its class.
    pool.fields.stream()
        .filter(field -> field.name.equals("poolIds"))
        .forEach(field -> field.value = 0);
    for (MethodNode method : pool.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call
            && (call.name + call.desc).equals("getAndAdd(I)I")) {
          method.instructions.insertBefore(call, new InsnNode(Opcodes.POP2));
          method.instructions.set(call, new InsnNode(Opcodes.ICONST_0));
        }
      }
    }
  }

  @Override
  public String map(String internalName) {
    Class<?> renamed = RENAMED_CLASSES.get(internalName);
    if (renamed != null) {
      return Type.getInternalName(renamed);
    }
    return internalName.startsWith("java/util/")
            && RELOCATED_CLASSES.matcher(internalName).matches()
        ? PREFIX + internalName
        : internalName;
  }
}
