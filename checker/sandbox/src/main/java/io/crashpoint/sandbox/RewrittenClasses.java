package io.crashpoint.sandbox;

import io.crashpoint.sandbox.coverage.InstrumentedClass;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The class files that one loader has defined so far. They are a function of the jars, so another
 * JVM that loads the same build need not rewrite them again.
 */
public final class RewrittenClasses {
  private final Map<String, InstrumentedClass> classesByName = new ConcurrentHashMap<>();

  RewrittenClasses() {}

  @Nullable InstrumentedClass findClass(String className) {
    return classesByName.get(className);
  }

  void addClass(String className, InstrumentedClass rewritten) {
    classesByName.put(className, rewritten);
  }

  public void writeClasses(DataOutput output) throws IOException {
    Map<String, InstrumentedClass> snapshot = new HashMap<>(classesByName);
    output.writeInt(snapshot.size());
    for (Map.Entry<String, InstrumentedClass> entry : snapshot.entrySet()) {
      output.writeUTF(entry.getKey());
      entry.getValue().writeClass(output);
    }
  }

  public static RewrittenClasses readClasses(DataInput input) throws IOException {
    RewrittenClasses classes = new RewrittenClasses();
    for (int count = input.readInt(); count > 0; count--) {
      classes.addClass(input.readUTF(), InstrumentedClass.readClass(input));
    }
    return classes;
  }
}
