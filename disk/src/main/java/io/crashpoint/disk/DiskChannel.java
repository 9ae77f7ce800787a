package io.crashpoint.disk;

/** Implemented by every file channel of a simulated disk. */
public interface DiskChannel {
  /** Returns whether the channel is open on a directory. It is not a storage call. */
  boolean isDirectory();
}
