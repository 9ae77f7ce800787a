package io.crashpoint.rocksdb.binding;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Type;

/**
 * A native method, in a form that hides how its overloads and releases pass bytes.
 *
 * @param name without the suffix {@code Jni} of release 9 and later
 * @param shape the descriptor, in which R is a range of bytes, S a string, M a {@code byte[][]} and
 *     L any other object. A range is an array with up to two ints, or a buffer with two
 * @param ranges the parameters of each range
 */
record Signature(String owner, String name, String shape, List<Range> ranges) {
  record Range(int firstIndex, int intCount) {}

  private static final String BUFFER = "Ljava/nio/ByteBuffer;";

  /** Parses {@code Owner.name(descriptor)}. */
  static Signature parse(String text) {
    String descriptor = text.substring(text.indexOf('('));
    Type[] types = Type.getArgumentTypes(descriptor);
    StringBuilder shape = new StringBuilder();
    List<Range> ranges = new ArrayList<>();
    int index = 0;
    while (index < types.length) {
      int firstIndex = index++;
      String type = types[firstIndex].getDescriptor();
      if (type.equals("[B") || type.equals(BUFFER)) {
        while (index < Math.min(types.length, firstIndex + 3)
            && types[index].getSort() == Type.INT) {
          index++;
        }
        ranges.add(new Range(firstIndex, index - firstIndex - 1));
        shape.append('R');
      } else {
        shape.append(abbreviateType(type));
      }
    }
    shape.append(':').append(abbreviateType(Type.getReturnType(descriptor).getDescriptor()));
    int nameIndex = text.lastIndexOf('.') + 1;
    return new Signature(
        text.substring(0, nameIndex - 1),
        text.substring(nameIndex, text.indexOf('(')).replaceFirst("Jni$", ""),
        shape.toString(),
        List.copyOf(ranges));
  }

  private static String abbreviateType(String descriptor) {
    return descriptor
        .replaceFirst("L(?!java/lang/String;).*;", "L")
        .replace("Ljava/lang/String;", "S")
        .replace("[[B", "M")
        .replace("[B", "R")
        .replaceFirst("^\\[(.)", "$1s");
  }
}
