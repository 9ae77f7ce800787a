package io.crashpoint.disk;

import org.jspecify.annotations.Nullable;

/** Observes each storage call of a disk, and may fail it. */
@FunctionalInterface
public interface CallInterceptor {
  /** Lets every call succeed. */
  CallInterceptor NONE = call -> null;

  /**
   * Runs before {@code call} takes effect. It may capture or fence the disk, use other disks, or
   * throw an {@link Error}, in which case the call has no effect.
   *
   * @return the fault to inject, or null; a fault that is not applicable to the call is ignored
   */
  @Nullable IoFault beforeCall(StorageCall call);
}
