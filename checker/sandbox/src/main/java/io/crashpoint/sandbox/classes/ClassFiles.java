package io.crashpoint.sandbox.classes;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/** The classes of one target, as the rewriters see them. */
public interface ClassFiles {
  /** Returns the {@link ClassOutline} of a class, or null if it does not belong to the target. */
  @Nullable ClassReader readOutline(String internalName);

  /** Returns the origin of the class with the binary name {@code className}. */
  ClassOrigin getOrigin(String className);

  /**
   * Notes that the class that this thread is rewriting depends on the outline of {@code
   * internalName}.
   */
  void recordLookup(String internalName);
}
