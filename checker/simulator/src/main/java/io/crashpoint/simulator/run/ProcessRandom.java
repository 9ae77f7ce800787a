package io.crashpoint.simulator.run;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.util.Random;
import java.util.function.LongSupplier;

/**
 * The random draws of one incarnation: its library's own, and the latencies of its disk and its
 * executors. Until {@link #startStep}, they depend only on the node and the incarnation's number,
 * so a probe's recovery draws the same values as the real one.
 */
public final class ProcessRandom {
  private static final int SLOT_COUNT = 256;

  private final long runSeed;
  private final int nodeId;
  private final KeyedRandom library = new KeyedRandom(0, SLOT_COUNT);
  private final KeyedRandom timing = new KeyedRandom(0, SLOT_COUNT);

  /** By the low bits of a thread's key, the kind of its last call that changed the disk. */
  private final byte[] lastMutationKinds = new byte[SLOT_COUNT];

  public ProcessRandom(long runSeed, int nodeId, int incarnationNumber) {
    this.runSeed = runSeed;
    this.nodeId = nodeId;
    startStep(incarnationNumber);
  }

  /** Starts all draws again from {@code stepKey}. */
  public void startStep(long stepKey) {
    long index = stepKey * NodeSet.MAX_NODE_COUNT + nodeId;
    library.resetSeed(RandomStream.deriveSeed(runSeed, "library", index));
    timing.resetSeed(RandomStream.deriveSeed(runSeed, "timing", index));
  }

  public KeyedRandom getTiming() {
    return timing;
  }

  /** Returns the library's source, in which each {@code threadKey} has a sequence of its own. */
  public Random createLibraryRandom(LongSupplier threadKey) {
    return new Random(0) {
      /** A loop that draws numbers does not repeat its state, which includes this field. */
      private long lastNumber;

      @Override
      protected int next(int bitCount) {
        lastNumber = library.drawNumber(threadKey.getAsLong());
        return (int) (lastNumber >>> (Long.SIZE - bitCount));
      }
    };
  }

  /**
   * Records the mutation {@code call} of the thread with {@code threadKey}. For a sync, it returns
   * a key of its file and the thread's previous mutation, which tells it from a sync that an edit
   * has added.
   */
  public long recordMutation(StorageCall call, long threadKey) {
    int slot = (int) threadKey & (SLOT_COUNT - 1);
    int previousKind = lastMutationKinds[slot];
    lastMutationKinds[slot] = (byte) call.kind().ordinal();
    return isSync(call.kind())
        ? Digests.combine(KeyedRandom.hashName(call.path()), previousKind)
        : 0;
  }

  public static boolean isSync(CallKind kind) {
    return kind == CallKind.SYNC || kind == CallKind.DATA_SYNC || kind == CallKind.SYNC_DIRECTORY;
  }
}
