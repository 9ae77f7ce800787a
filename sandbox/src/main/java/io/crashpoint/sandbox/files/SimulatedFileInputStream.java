package io.crashpoint.sandbox.files;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.FilterInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;

/** Replaces {@link FileInputStream}. */
public class SimulatedFileInputStream extends FilterInputStream {
  private final SimulatedFileDescriptor descriptor;

  public SimulatedFileInputStream(String name) throws FileNotFoundException {
    this(new File(name));
  }

  public SimulatedFileInputStream(File file) throws FileNotFoundException {
    this(new SimulatedFileDescriptor(PathCalls.openChannel(file, StandardOpenOption.READ)));
  }

  public SimulatedFileInputStream(SimulatedFileDescriptor descriptor) {
    super(Channels.newInputStream(descriptor.channel));
    this.descriptor = descriptor;
  }

  public final SimulatedFileDescriptor getFD() {
    return descriptor;
  }

  public FileChannel getChannel() {
    return descriptor.channel;
  }
}
