package io.crashpoint.cli;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The Raft library with the further setting lock_file, under which a node cannot restart. */
public final class NewSettingTarget extends ForwardingTarget {
  public NewSettingTarget() throws ReflectiveOperationException {
    super(
        (Target)
            Class.forName("io.crashpoint.targets.raft.RaftTarget").getConstructor().newInstance());
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    SortedMap<String, List<String>> choices = new TreeMap<>(super.getSettingChoices());
    choices.put("lock_file", List.of("false", "true"));
    return choices;
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    if (environment.getSettings().isLibraryEnabled("lock_file")) {
      Path directory = Files.createDirectories(environment.getDataDirectory());
      Files.createFile(directory.resolve("node.lock"));
    }
    return super.startNode(environment);
  }
}
