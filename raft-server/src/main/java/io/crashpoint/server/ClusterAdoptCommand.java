package io.crashpoint.server;

import io.crashpoint.raft.admin.NodeDirectories;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.ClusterIdentity;
import io.crashpoint.server.config.NodeNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crashpoint cluster adopt}: the upgrade step for directories that name no cluster. */
@Command(
    name = "adopt",
    description =
        "Gives this cluster's id to stopped node directories of releases before 0.4.0, or to an only voter's of 0.4.0. It refuses directories whose logs contradict each other, but nothing can check that they are this cluster's.")
final class ClusterAdoptCommand implements Callable<Integer> {
  @Mixin private DataOption data = new DataOption();

  @Option(
      names = "--node",
      required = true,
      split = ",",
      paramLabel = "NAME",
      description = "The nodes, such as A,B,C.")
  private List<String> nodeNames = List.of();

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = data.getDirectory();
    UUID clusterId = directory.readClusterId();
    List<Path> nodeDirectories =
        Arrays.stream(NodeNames.parseNames(nodeNames).toArray())
            .mapToObj(directory::getNodeDirectory)
            .toList();
    for (Path nodeDirectory : nodeDirectories) {
      if (ClusterIdentity.findClusterId(nodeDirectory) == null) {
        throw new IllegalArgumentException(nodeDirectory + " is not the directory of a node");
      }
    }
    if (nodeDirectories.size() > 1) {
      NodeDirectories.verifySameHistory(nodeDirectories);
    }
    for (Path nodeDirectory : nodeDirectories) {
      ClusterIdentity.adoptDirectory(nodeDirectory, clusterId);
      System.out.println(nodeDirectory + " belongs to cluster " + clusterId + ".");
    }
    return 0;
  }
}
