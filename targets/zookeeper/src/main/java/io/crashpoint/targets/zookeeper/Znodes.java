package io.crashpoint.targets.zookeeper;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;
import org.apache.zookeeper.server.util.ZxidUtils;

/** Maps commands to znodes, and ZooKeeper's state to the terms of the trace. */
final class Znodes {
  private static final String COMMAND_PREFIX = "command-";

  private Znodes() {}

  /** The hash makes two histories differ in their names. ZooKeeper appends a sequence number. */
  static String formatCommandPath(byte[] command) {
    return "/%s%x-".formatted(COMMAND_PREFIX, Digests.hashCommand(command));
  }

  /** Returns the commands among the root's {@code children}, in the order of their creation. */
  static List<String> listCommandNames(Collection<String> children) {
    return children.stream()
        .filter(name -> name.startsWith(COMMAND_PREFIX))
        .sorted(Comparator.comparing(name -> name.substring(name.lastIndexOf('-'))))
        .toList();
  }

  static List<LogEntry> readCommands(ZKDatabase database) {
    return listCommandNames(database.getNode("/").getChildren()).stream()
        .map(name -> convertCommand(database.getNode("/" + name)))
        .toList();
  }

  private static LogEntry convertCommand(DataNode znode) {
    long zxid = znode.stat.getCzxid();
    return new LogEntry(
        zxid, ZxidUtils.getEpochFromZxid(zxid), Digests.hashCommand(znode.getData()), null);
  }

  static Configuration convertVoters(QuorumVerifier verifier) {
    long voters =
        verifier.getVotingMembers().keySet().stream()
            .mapToLong(serverId -> NodeSet.createSingleton(Math.toIntExact(serverId - 1)))
            .sum();
    return new Configuration(voters, 0, 0);
  }
}
