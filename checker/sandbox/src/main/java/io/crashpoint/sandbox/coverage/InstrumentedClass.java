package io.crashpoint.sandbox.coverage;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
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

  /** Only the same build of the sandbox can read this encoding. */
  public void writeClass(DataOutput output) throws IOException {
    output.writeInt(firstPlaceholder);
    output.writeInt(sites.size());
    for (CoverageSite site : sites) {
      output.writeByte(site.kind().ordinal());
      output.writeLong(site.hash());
      output.writeUTF(site.className());
      output.writeUTF(site.methodName());
      output.writeInt(site.line());
      output.writeUTF(site.detail());
      output.writeByte(site.takenOutcomes());
    }
    output.writeInt(classFile.length);
    output.write(classFile);
  }

  public static InstrumentedClass readClass(DataInput input) throws IOException {
    int firstPlaceholder = input.readInt();
    List<CoverageSite> sites = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      sites.add(
          new CoverageSite(
              CoverageSite.Kind.values()[input.readByte()],
              input.readLong(),
              input.readUTF(),
              input.readUTF(),
              input.readInt(),
              input.readUTF(),
              input.readByte()));
    }
    byte[] classFile = new byte[input.readInt()];
    input.readFully(classFile);
    return new InstrumentedClass(classFile, sites, firstPlaceholder);
  }
}
