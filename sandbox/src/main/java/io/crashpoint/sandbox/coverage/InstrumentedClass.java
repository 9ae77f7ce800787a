package io.crashpoint.sandbox.coverage;

import java.util.List;

/**
 * A class file whose probes are not numbered yet, so that it is the same in every process.
 *
 * @param firstPlaceholder the bits of the float constant that stands for the index of the first of
 *     {@code sites}; the following bit patterns stand for the others. No rewriter adds a float
 *     constant.
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are not compared.
public record InstrumentedClass(byte[] classFile, List<CoverageSite> sites, int firstPlaceholder) {
  /** Wraps a {@code classFile} that has no probe. */
  public InstrumentedClass(byte[] classFile) {
    this(classFile, List.of(), 0);
  }

  public InstrumentedClass withClassFile(byte[] rewritten) {
    return new InstrumentedClass(rewritten, sites, firstPlaceholder);
  }
}
