package io.crashpoint.sandbox;

import io.crashpoint.sandbox.classes.HandleCalls;
import io.crashpoint.sandbox.coverage.CoverageLevel;
import io.crashpoint.sandbox.runtime.UnsupportedCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the calls of a bundle that could escape, without running any. It reads the rewritten
 * classes of the adapter and the library, and those of the dependencies that they refer to.
 */
public final class EscapeScanner {
  private final TargetClassLoader loader;
  private final EscapingCalls calls;
  private final Set<String> visitedNames = new HashSet<>();
  private final Queue<String> pendingNames = new ArrayDeque<>();
  private final SortedMap<String, SortedSet<String>> sitesByEscape = new TreeMap<>();

  private EscapeScanner(TargetClassLoader loader) {
    this.loader = loader;
    calls = new EscapingCalls(loader);
  }

  /** Returns the call sites of each escape, whose text ends with its remedy. */
  public static SortedMap<String, SortedSet<String>> scanBundle(TargetBundle bundle) {
    try (TargetClassLoader loader =
        new TargetClassLoader(bundle, CoverageLevel.NONE, new RewrittenClasses(), "")) {
      EscapeScanner scanner = new EscapeScanner(loader);
      Stream.of(bundle.adapterJars(), bundle.libraryJars())
          .flatMap(jars -> TargetBundle.listClassFiles(jars).stream())
          .filter(entryName -> !entryName.startsWith("META-INF/"))
          .forEach(entryName -> scanner.addClass(entryName.replaceFirst("\\.class$", "")));
      while (!scanner.pendingNames.isEmpty()) {
        scanner.scanClass(scanner.pendingNames.remove());
      }
      return scanner.sitesByEscape;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void addClass(String internalName) {
    if (!EscapingCalls.isSubstitute(internalName)
        && !internalName.startsWith("java/")
        && visitedNames.add(internalName)) {
      pendingNames.add(internalName.replace('/', '.'));
    }
  }

  private void scanClass(String className) {
    ClassNode node = new ClassNode();
    try {
      new ClassReader(loader.rewriteClass(className)).accept(node, ClassReader.SKIP_FRAMES);
    } catch (ClassNotFoundException optionalOrInJdk) {
      return;
    } catch (RuntimeException exception) {
      addSite("a class that cannot be rewritten; list it in unmodifiedClasses", className);
      return;
    }
    addClass(node.superName);
    node.interfaces.forEach(this::addClass);
    node.methods.forEach(method -> scanMethod(node, method));
  }

  private void scanMethod(ClassNode node, MethodNode method) {
    int line = -1;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof LineNumberNode lineNumber) {
        line = lineNumber.line;
      } else if (instruction instanceof FieldInsnNode field) {
        addClass(field.owner);
      }
      for (MethodInsnNode call : listCalls(instruction)) {
        addClass(call.owner);
        String escape = calls.describeEscape(call);
        if (escape != null) {
          String className = node.name.replace('/', '.');
          addSite(
              UnsupportedCalls.restoreClassNames(escape),
              new StackTraceElement(className, method.name, node.sourceFile, line).toString());
        }
      }
    }
  }

  private static List<MethodInsnNode> listCalls(AbstractInsnNode instruction) {
    if (instruction instanceof InvokeDynamicInsnNode lambda) {
      return Stream.of(lambda.bsmArgs)
          .filter(Handle.class::isInstance)
          .map(handle -> HandleCalls.createCall((Handle) handle))
          .toList();
    }
    return instruction instanceof MethodInsnNode call ? List.of(call) : List.of();
  }

  private void addSite(String escape, String site) {
    sitesByEscape.computeIfAbsent(escape, absent -> new TreeSet<>()).add(site);
  }
}
