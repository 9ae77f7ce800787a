package io.crashpoint.fleet.client;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.TeamTable;
import io.crashpoint.ledger.message.Team;
import io.crashpoint.ledger.message.TeamToken;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Manages teams and their tokens. Each request is repeated for up to {@code timeout}. */
public record TeamClient(CoordinatorClient client, Duration timeout) {
  /** Lets {@code token} act for {@code teamName}. Only its hash is sent. */
  public TeamToken registerToken(AccessToken token, String teamName, boolean readOnly)
      throws IOException, InterruptedException {
    return postValue(
        "tokens",
        new TeamToken.Request(TeamTable.computeHash(token.getValue()), teamName, readOnly),
        TeamToken.class);
  }

  public List<TeamToken> listTokens() throws IOException, InterruptedException {
    return List.of(
        client.retryRequest(timeout, () -> client.fetchValue("tokens", TeamToken[].class)));
  }

  public void revokeToken(String id) throws IOException, InterruptedException {
    postValue("tokens/revoke", id, String.class);
  }

  public Team changeLimits(TeamTable.Limits limits) throws IOException, InterruptedException {
    return postValue("teams/limits", limits, Team.class);
  }

  private <T> T postValue(String path, Object value, Class<T> type)
      throws IOException, InterruptedException {
    return client.retryRequest(timeout, () -> client.postValue(path, value, type));
  }
}
