package io.crashpoint.sandbox.threads;

import com.sun.jna.FunctionMapper;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.util.Arrays;
import java.util.Map;

/**
 * The processors on which one platform thread may run. Affinity affects only speed, so a failed
 * call is ignored, and outside 64-bit Linux none is made.
 */
final class CpuAffinity {
  /** Stands for all processors of the process. */
  static final int ANY_CPU = -1;

  private static final int PR_FUTEX_HASH = 78;
  private static final int PR_FUTEX_HASH_SET_SLOTS = 1;
  private static final int FUTEX_SLOT_COUNT = 16_384;

  /** The size of glibc's {@code cpu_set_t}. */
  private static final int MASK_WORD_COUNT = 16;

  /** Read before any thread is bound, because a new thread inherits its creator's affinity. */
  private static final long[] PROCESS_MASK = new long[MASK_WORD_COUNT];

  private static final boolean IS_SUPPORTED = linkFunctions();

  private final long[] boundMask = new long[MASK_WORD_COUNT];
  private final long threadHandle;

  private int cpu = ANY_CPU;

  private static final class Libc {
    static final Map<String, String> FUNCTIONS_BY_METHOD =
        Map.of(
            "getThreadHandle",
            "pthread_self",
            "getAffinity",
            "pthread_getaffinity_np",
            "setAffinity",
            "pthread_setaffinity_np",
            "controlProcess",
            "prctl",
            "getCurrentCpu",
            "sched_getcpu");

    static native long getThreadHandle();

    static native int getAffinity(long thread, long maskBytes, long[] mask);

    static native int setAffinity(long thread, long maskBytes, long[] mask);

    static native int getCurrentCpu();

    static native int controlProcess(
        int option, long operation, long value, long flags, long unused);
  }

  /** Creates the affinity of the calling thread. */
  CpuAffinity() {
    threadHandle = IS_SUPPORTED ? Libc.getThreadHandle() : 0;
  }

  private static boolean linkFunctions() {
    try {
      if (Platform.isLinux() && Platform.is64Bit()) {
        FunctionMapper mapper = (library, method) -> Libc.FUNCTIONS_BY_METHOD.get(method.getName());
        Native.register(
            Libc.class, NativeLibrary.getProcess(Map.of(Library.OPTION_FUNCTION_MAPPER, mapper)));
        // Since 6.17, Linux sizes a process's futex table by its processors, and each wake-up would
        // scan dozens of parked threads.
        Libc.controlProcess(PR_FUTEX_HASH, PR_FUTEX_HASH_SET_SLOTS, FUTEX_SLOT_COUNT, 0, 0);
        return Libc.getAffinity(Libc.getThreadHandle(), MASK_WORD_COUNT * Long.BYTES, PROCESS_MASK)
            == 0;
      }
      return false;
    } catch (LinkageError noExecutableTemporaryDirectory) {
      return false;
    }
  }

  /** Returns the one processor of the thread, or {@link #ANY_CPU}. */
  int getCpu() {
    return cpu;
  }

  /** Binds the thread, which must be the calling one, to the processor that it runs on. */
  void bindToCurrentCpu() {
    if (IS_SUPPORTED) {
      setCpu(Libc.getCurrentCpu());
    }
  }

  /** Binds the thread, which must not have ended, to {@code newCpu}. */
  void setCpu(int newCpu) {
    if (IS_SUPPORTED && newCpu != cpu) {
      long[] mask = PROCESS_MASK;
      if (newCpu != ANY_CPU) {
        mask = boundMask;
        Arrays.fill(mask, 0);
        mask[newCpu / Long.SIZE] = 1L << (newCpu % Long.SIZE);
      }
      cpu = newCpu;
      Libc.setAffinity(threadHandle, MASK_WORD_COUNT * Long.BYTES, mask);
    }
  }
}
