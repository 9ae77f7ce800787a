package io.crashpoint.fleet.coordinator;

import io.crashpoint.ledger.TeamTable;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.TeamToken;
import io.crashpoint.ledger.message.TeamUsage;
import io.javalin.http.Context;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests that manage teams and their tokens, and the teams' metrics. */
final class TeamRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(TeamRoutes.class);

  private final TeamTable teams;

  TeamRoutes(TeamTable teams) {
    this.teams = teams;
  }

  void createToken(Context context) {
    TeamToken token =
        teams.createToken(Codec.decodeRequest(context.bodyAsBytes(), TeamToken.Request.class));
    LOG.info("created token {} of team {}", token.getId(), token.team().name());
    context.result(Codec.encodeValue(token));
  }

  void listTokens(Context context) {
    context.result(Codec.encodeValue(teams.listTokens()));
  }

  void revokeToken(Context context) {
    String id = Codec.decodeRequest(context.bodyAsBytes(), String.class);
    teams.revokeToken(id);
    LOG.info("revoked token {}", id);
    context.result(Codec.encodeValue(id));
  }

  void changeLimits(Context context) {
    context.result(
        Codec.encodeValue(
            teams.changeLimits(
                Codec.decodeRequest(context.bodyAsBytes(), TeamTable.Limits.class))));
  }

  /** The values are the ledger's, so every coordinator answers with the same ones. */
  void sendMetrics(Context context) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    for (TeamUsage usage : teams.listUsage()) {
      String[] tags = {"team", usage.team()};
      registry
          .counter("crashpoint.team.campaigns.started", tags)
          .increment((double) usage.startedCount());
      registry.counter("crashpoint.team.queue.seconds", tags).increment(usage.queueMillis() / 1e3);
      registry.counter("crashpoint.team.cpu.seconds", tags).increment(usage.cpuMillis() / 1e3);
      registry.counter("crashpoint.team.findings", tags).increment((double) usage.findingCount());
    }
    context.result(registry.scrape());
    registry.close();
  }
}
