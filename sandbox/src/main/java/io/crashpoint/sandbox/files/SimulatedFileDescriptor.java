package io.crashpoint.sandbox.files;

import java.io.FileDescriptor;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.channels.FileChannel;

/** Replaces {@link FileDescriptor}. */
public final class SimulatedFileDescriptor {
  final FileChannel channel;

  SimulatedFileDescriptor(FileChannel channel) {
    this.channel = channel;
  }

  public boolean valid() {
    return channel.isOpen();
  }

  public void sync() throws SyncFailedException {
    try {
      channel.force(true);
    } catch (IOException exception) {
      SyncFailedException failure = new SyncFailedException("sync failed");
      failure.initCause(exception);
      throw failure;
    }
  }
}
