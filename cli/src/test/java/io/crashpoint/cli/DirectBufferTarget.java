package io.crashpoint.cli;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.trace.Configuration;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The Raft target, with a direct buffer of 50 MiB in each run. */
public final class DirectBufferTarget extends ForwardingTarget {
  public DirectBufferTarget() throws ReflectiveOperationException {
    super(
        (Target)
            Class.forName("io.crashpoint.targets.raft.RaftTarget").getConstructor().newInstance());
  }

  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration)
      throws IOException {
    ByteBuffer.allocateDirect(50 << 20).put((byte) 1);
    super.formatNode(environment, initialConfiguration);
  }
}
