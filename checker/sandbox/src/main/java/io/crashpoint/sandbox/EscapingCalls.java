package io.crashpoint.sandbox;

import io.crashpoint.sandbox.files.RealFiles;
import io.crashpoint.sandbox.management.EnvironmentCalls;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Says which calls in rewritten code could escape, and what to do about each. */
final class EscapingCalls {
  private static final String SANDBOX = "io/crashpoint/sandbox/";
  private static final String AVOID_CALL = "configure the library not to make this call";

  /** The rewriters pass these the text of the escape as a constant. */
  private static final Set<String> REPORTING_METHODS =
      Set.of(
          Type.getInternalName(Escapes.class) + ".reportEscape",
          Type.getInternalName(RealFiles.class) + ".checkCall");

  /** The calls whose escape is decided when they run. */
  private static final List<ConditionalEscape> CONDITIONAL_ESCAPES =
      List.of(
          new ConditionalEscape(
              "java/nio/file/(Files\\.(create|read)SymbolicLink|Path\\.register"
                  + "|FileSystem\\.(newWatchService|getUserPrincipalLookupService))\\(",
              ", which the simulated disk does not support; " + AVOID_CALL),
          new ConditionalEscape(
              SANDBOX + "files/UrlCalls\\.(openStream|openConnection|getContent)\\(",
              ", if the URL names a host; " + AVOID_CALL),
          new ConditionalEscape(
              "(javax/xml/parsers/\\w+|org/xml/sax/XMLReader)\\.parse\\(",
              ", if it gets a system id or the document has an external entity; pass a stream, and set an EntityResolver"),
          new ConditionalEscape(
              SANDBOX + "management/EnvironmentCalls\\.getenv\\(",
              ", if the host has that variable; give its value in "
                  + EnvironmentCalls.RESOURCE_NAME),
          new ConditionalEscape(
              "java/lang/ProcessHandle\\.(?!(pid|isAlive|toString|hashCode|equals)\\()",
              "; " + AVOID_CALL),
          new ConditionalEscape(
              "java/lang/(System|Runtime)\\.load(Library)?\\(",
              ", whose native code is not intercepted; declare the calls of a native store"));

  private static final Pattern THREAD_START =
      Pattern.compile(SANDBOX + "concurrent/SimulatedThread\\.start");

  private record ConditionalEscape(Pattern calls, String remedy) {
    ConditionalEscape(String calls, String remedy) {
      this(Pattern.compile(calls), remedy);
    }
  }

  private final TargetClassLoader loader;
  private final Map<String, Set<String>> methodsByOwner = new HashMap<>();

  EscapingCalls(TargetClassLoader loader) {
    this.loader = loader;
  }

  /** Returns whether the class {@code internalName} stands for one of the JDK. */
  static boolean isSubstitute(String internalName) {
    return (internalName.startsWith(SANDBOX)
            && ApiClassLoader.isExposed(internalName.replace('/', '.')))
        || internalName.startsWith(Sandbox.RELOCATION_PREFIX);
  }

  /** Returns the escape of {@code call} with its remedy, or null. */
  @Nullable String describeEscape(MethodInsnNode call) {
    if (REPORTING_METHODS.contains(call.owner + '.' + call.name)
        && call.getPrevious() instanceof LdcInsnNode text) {
      return text.cst.toString();
    }
    String signature = call.owner + '.' + call.name + call.desc;
    // The class of a static replacement has no name that a user would know.
    String owner = call.owner.endsWith("Calls") ? "" : call.owner.replace('/', '.') + '.';
    String action = "call of " + owner + call.name;
    if (loader.getThreadMode() == ThreadMode.EXECUTORS
        && THREAD_START.matcher(signature).lookingAt()) {
      return action + Escapes.THREAD_ADVICE;
    } else if (isSubstitute(call.owner)
        && !methodsByOwner
            .computeIfAbsent(call.owner, this::readSignatures)
            .contains(call.name + call.desc)) {
      return action + ", which is not simulated; " + AVOID_CALL;
    }
    return CONDITIONAL_ESCAPES.stream()
        .filter(escape -> escape.calls().matcher(signature).lookingAt())
        .findFirst()
        .map(escape -> action + escape.remedy())
        .orElse(null);
  }

  private Set<String> readSignatures(String internalName) {
    try {
      Class<?> type = loader.loadClass(internalName.replace('/', '.'));
      return Stream.concat(
              Stream.of(type.getDeclaredConstructors())
                  .map(constructor -> "<init>" + Type.getConstructorDescriptor(constructor)),
              streamSignatures(type))
          .collect(Collectors.toSet());
    } catch (ClassNotFoundException | NoClassDefFoundError notSimulated) {
      return Set.of();
    }
  }

  /** Returns the names and descriptors of the methods of {@code type} and its supertypes. */
  private static Stream<String> streamSignatures(Class<?> type) {
    return Stream.concat(
        Stream.of(type.getDeclaredMethods())
            .map(method -> method.getName() + Type.getMethodDescriptor(method)),
        Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .flatMap(EscapingCalls::streamSignatures));
  }
}
