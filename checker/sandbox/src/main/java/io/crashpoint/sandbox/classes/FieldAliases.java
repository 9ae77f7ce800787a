package io.crashpoint.sandbox.classes;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the static fields of one class that may reach a common mutable object after its
 * initializer. It follows the data flow, and assumes that a call links its receiver, its arguments
 * and its result.
 */
final class FieldAliases {
  private final String className;
  private final Map<String, MethodNode> methodsBySignature;
  private final Predicate<String> isImmutableType;
  private final Graph fieldGraph = new Graph();

  /** For each analyzed method, the fields that it links with its arguments or its result. */
  private final Map<MethodNode, Set<String>> exposedFields = new HashMap<>();

  /** An undirected graph. A vertex is a field's name, an instruction or a method. */
  private static final class Graph {
    private final Map<Object, Set<Object>> edges = new HashMap<>();

    void addEdges(Object vertex, Set<?> neighbors) {
      edges.computeIfAbsent(vertex, key -> new HashSet<>()).addAll(neighbors);
      neighbors.forEach(other -> edges.computeIfAbsent(other, key -> new HashSet<>()).add(vertex));
    }

    Set<String> findConnectedFields(Set<?> roots) {
      Set<Object> visited = new HashSet<>(roots);
      Queue<Object> pending = new ArrayDeque<>(roots);
      while (!pending.isEmpty()) {
        edges.getOrDefault(pending.remove(), Set.of()).stream()
            .filter(visited::add)
            .forEach(pending::add);
      }
      return visited.stream()
          .filter(String.class::isInstance)
          .map(String.class::cast)
          .collect(Collectors.toSet());
    }
  }

  /**
   * Analyzes the static initializer of {@code className}.
   *
   * @param methodsBySignature the methods to follow, by {@code owner.name(descriptor)}
   * @param isImmutableType selects the descriptors of the values that link nothing
   */
  FieldAliases(
      String className,
      Map<String, MethodNode> methodsBySignature,
      Predicate<String> isImmutableType) {
    this.className = className;
    this.methodsBySignature = methodsBySignature;
    this.isImmutableType = isImmutableType;
    analyzeCallee(new MethodInsnNode(Opcodes.INVOKESTATIC, className, "<clinit>", "()V"));
  }

  /** Returns {@code fieldNames} and every field that is linked with one of them. */
  Set<String> findAliases(Set<String> fieldNames) {
    return fieldGraph.findConnectedFields(fieldNames);
  }

  /** Returns the fields that {@code call} links with its arguments or its result. */
  private Set<String> analyzeCallee(MethodInsnNode call) {
    MethodNode method = methodsBySignature.get(call.owner + '.' + call.name + call.desc);
    if (method == null) {
      return Set.of();
    }
    Set<String> knownNames = exposedFields.putIfAbsent(method, Set.of());
    if (knownNames != null) {
      return knownNames;
    }
    Graph graph = new Graph();
    try {
      // An outline omits the code of some methods.
      if (method.instructions.size() > 0) {
        new Analyzer<>(new FlowInterpreter(method, graph)).analyze(call.owner, method);
      }
    } catch (AnalyzerException exception) {
      throw new LinkageError("invalid code in " + call.owner + '.' + call.name, exception);
    }
    for (String name : graph.findConnectedFields(graph.edges.keySet())) {
      fieldGraph.addEdges(name, graph.findConnectedFields(Set.of(name)));
    }
    Set<String> names = graph.findConnectedFields(Set.of(method));
    exposedFields.put(method, names);
    return names;
  }

  /** Connects each instruction with the instructions that have produced its mutable operands. */
  private final class FlowInterpreter extends SourceInterpreter {
    private final Graph graph;

    /** Stands for the caller, which produces the parameters and consumes the result. */
    private final AbstractInsnNode caller = new InsnNode(NOP);

    FlowInterpreter(MethodNode method, Graph graph) {
      super(ASM9);
      this.graph = graph;
      graph.addEdges(method, Set.of(caller));
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(
          type.getSize(), isImmutableType.test(type.getDescriptor()) ? Set.of() : Set.of(caller));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue newOperation(AbstractInsnNode instruction) {
      linkOperands(instruction, List.of());
      return super.newOperation(instruction);
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      linkOperands(instruction.getOpcode() == ARETURN ? caller : instruction, List.of(value));
      return super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue binaryOperation(
        AbstractInsnNode instruction, SourceValue first, SourceValue second) {
      linkOperands(instruction, List.of(first, second));
      return super.binaryOperation(instruction, first, second);
    }

    @Override
    public SourceValue ternaryOperation(
        AbstractInsnNode instruction, SourceValue array, SourceValue index, SourceValue element) {
      linkOperands(instruction, List.of(array, element));
      return super.ternaryOperation(instruction, array, index, element);
    }

    @Override
    public SourceValue naryOperation(
        AbstractInsnNode instruction, List<? extends SourceValue> values) {
      linkOperands(instruction, values);
      return super.naryOperation(instruction, values);
    }

    private void linkOperands(AbstractInsnNode instruction, List<? extends SourceValue> operands) {
      graph.addEdges(
          instruction,
          operands.stream()
              .flatMap(operand -> operand.insns.stream())
              .filter(this::hasMutableResult)
              .collect(Collectors.toSet()));
      if (instruction instanceof FieldInsnNode field
          && field.owner.equals(className)
          && !isImmutableType.test(field.desc)) {
        graph.addEdges(instruction, Set.of(field.name));
      } else if (instruction instanceof MethodInsnNode call) {
        graph.addEdges(instruction, analyzeCallee(call));
      } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
        for (Object argument : lambda.bsmArgs) {
          if (argument instanceof Handle handle) {
            graph.addEdges(instruction, analyzeCallee(HandleCalls.createCall(handle)));
          }
        }
      }
    }

    private boolean hasMutableResult(AbstractInsnNode source) {
      if (source instanceof FieldInsnNode field) {
        return !isImmutableType.test(field.desc);
      } else if (source instanceof MethodInsnNode call) {
        return !isImmutableType.test(Type.getReturnType(call.desc).getDescriptor());
      } else if (source instanceof InvokeDynamicInsnNode call) {
        return !isImmutableType.test(Type.getReturnType(call.desc).getDescriptor());
      }
      return switch (source.getOpcode()) {
        case NEW, NEWARRAY, ANEWARRAY, MULTIANEWARRAY, AALOAD, CHECKCAST -> true;
        default -> source.equals(caller);
      };
    }
  }
}
