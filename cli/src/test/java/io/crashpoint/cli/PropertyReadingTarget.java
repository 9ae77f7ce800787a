package io.crashpoint.cli;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The Raft target, whose nodes cannot restart with the properties replica.fast and store.strict.
 */
public final class PropertyReadingTarget extends ForwardingTarget {
  public PropertyReadingTarget() throws ReflectiveOperationException {
    super(
        (Target)
            Class.forName("io.crashpoint.targets.raft.RaftTarget").getConstructor().newInstance());
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    Path marker = environment.getDataDirectory().resolve("marker");
    if (Boolean.getBoolean(String.join(".", "replica", "fast"))
        && Boolean.getBoolean("store.strict")
        && Files.exists(marker)) {
      throw new IOException("stale marker");
    }
    Files.writeString(marker, "");
    return super.startNode(environment);
  }
}
