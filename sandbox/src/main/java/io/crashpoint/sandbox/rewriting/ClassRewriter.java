package io.crashpoint.sandbox.rewriting;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/** Applies every rewriter of this package to the classes of one target. */
public final class ClassRewriter {
  private final ClassHierarchy hierarchy;
  private final InterceptionPolicy policy;

  /** {@code classFiles} maps an internal name to a class of the target, and any other to null. */
  public ClassRewriter(
      Function<String, @Nullable ClassReader> classFiles, InterceptionPolicy policy) {
    hierarchy = new ClassHierarchy(classFiles);
    this.policy = policy;
  }

  /** Returns the rewritten class file of the class with the binary name {@code name}. */
  public byte[] rewriteClass(String name, ClassReader reader, boolean countsLoops) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ClassVisitor visitor =
        new ClassRemapper(writer, new SimpleRemapper(Opcodes.ASM9, Replacements.RENAMED_CLASSES));
    visitor = new StaticInitializerRewriter(visitor, name);
    visitor = HashCodeRewriter.wrapIfNeeded(visitor, reader, hierarchy);
    visitor = new CallRewriter(visitor, hierarchy, policy.allowsThreads(name));
    if (countsLoops) {
      visitor = new LoopRewriter(visitor);
    }
    reader.accept(visitor, ClassReader.EXPAND_FRAMES);
    return writer.toByteArray();
  }
}
