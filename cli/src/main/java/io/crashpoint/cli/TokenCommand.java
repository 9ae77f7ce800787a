package io.crashpoint.cli;

import io.crashpoint.fleet.client.TeamClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.message.TeamToken;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the tokens of teams. */
@Command(
    name = "token",
    description = "Creates, lists and revokes the tokens of teams. Needs the submitter token.")
final class TokenCommand {
  @Command(name = "create", description = "Prints a new token, which is not shown again.")
  void createToken(
      @Mixin CoordinatorOptions coordinators,
      @Option(
              names = "--team",
              paramLabel = "NAME",
              required = true,
              description = "Its team, which is created if it is new.")
          String teamName,
      @Option(names = "--read-only", description = "It cannot submit or cancel.") boolean readOnly)
      throws IOException, InterruptedException {
    AccessToken token = AccessToken.createTeamToken();
    TeamToken stored = createClient(coordinators).registerToken(token, teamName, readOnly);
    System.err.println("created token " + stored.getId() + "; " + stored.team().describeLimits());
    System.out.println(token.getValue());
  }

  @Command(name = "list", description = "Lists the tokens, with the limits of their teams.")
  void listTokens(@Mixin CoordinatorOptions coordinators) throws IOException, InterruptedException {
    List<TeamToken> tokens = createClient(coordinators).listTokens();
    String format = "%-12s  %-9s  %5s  %12s  %s%n";
    System.out.printf(Locale.ROOT, format, "id", "access", "share", "max-priority", "team");
    for (TeamToken token : tokens) {
      System.out.printf(
          Locale.ROOT,
          format,
          token.getId(),
          token.revoked() ? "revoked" : token.readOnly() ? "read-only" : "submit",
          token.team().sharePercent() + "%",
          token.team().maxPriority(),
          token.team().name());
    }
  }

  @Command(name = "revoke", description = "Revokes a token. Its team's campaigns keep running.")
  void revokeToken(
      @Mixin CoordinatorOptions coordinators,
      @Parameters(paramLabel = "ID", description = "As listed by fleet token list.") String id)
      throws IOException, InterruptedException {
    createClient(coordinators).revokeToken(id.strip().toLowerCase(Locale.ROOT));
    System.out.println("revoked " + id);
  }

  private static TeamClient createClient(CoordinatorOptions coordinators) {
    return new TeamClient(coordinators.createClient(), FleetCommand.TIMEOUT);
  }
}
