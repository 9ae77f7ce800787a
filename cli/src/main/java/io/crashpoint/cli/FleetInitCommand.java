package io.crashpoint.cli;

import io.crashpoint.fleet.FleetSetup;
import io.crashpoint.fleet.replica.ReplicaConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prepares a fleet on several machines. */
@Command(
    name = "init",
    description = "Generates a fleet's secrets, and the first state of its replicated ledger.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class FleetInitCommand implements Callable<Integer> {
  static final String FROM_DESCRIPTION =
      "Starts with the ledger of a backup, a ledger.db, a database.url or a jdbc:postgresql: URL. Repeat it for the directories of stopped replicas.";

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "Gets one subdirectory for each kind of machine. Existing tokens are kept.")
  private Path directory;

  @Option(names = "--from", paramLabel = "SOURCE", description = FROM_DESCRIPTION)
  private List<String> sources = new ArrayList<>();

  @Option(
      names = "--accept-missing-entries",
      description =
          "Restores directories even if a damaged log lacks results, which are then lost.")
  private boolean acceptMissingEntries;

  @Option(
      names = "--secrets-only",
      description = "Creates no replicas, for coordinators on SQLite or PostgreSQL.")
  private boolean secretsOnly;

  @Option(
      names = "--alias",
      paramLabel = "HOST",
      split = ",",
      description = "A further name for the certificate, such as that of a load balancer.")
  private List<String> aliases = new ArrayList<>();

  @Parameters(
      paramLabel = "HOST[:PORT:RAFT_PORT]",
      arity = "1..*",
      split = ",",
      description = "The three or five coordinators (default ports: 7420 and 7421).")
  private List<String> coordinators;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ReplicaConfig.Member> members =
        coordinators.stream().map(ReplicaConfig.Member::parseMember).toList();
    if (secretsOnly && !sources.isEmpty()) {
      throw new IllegalArgumentException("--secrets-only creates no ledger, so it takes no --from");
    }
    ReplicaConfig config = secretsOnly ? null : ReplicaConfig.createConfig(members);
    FleetSetup setup = new FleetSetup(directory);
    List<String> hosts =
        Stream.concat(members.stream(), aliases.stream().map(ReplicaConfig.Member::parseMember))
            .map(ReplicaConfig.Member::host)
            .toList();
    setup.checkCertificate(hosts);
    setup.checkTokens();
    if (!sources.isEmpty() && !setup.hasSecrets()) {
      System.err.println(
          "note: "
              + directory
              + " lacks the tokens or the certificate, so workers and submitters need the new ones");
    }
    if (config != null) {
      setup.createReplicas(config, sources, acceptMissingEntries);
    }
    setup.createSecrets(hosts);
    System.out.println(
        "wrote " + directory + "; docs/fleet-deployment.md says where each subdirectory goes");
    return 0;
  }
}
