package io.crashpoint.fleet.coordinator;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.TeamTable;
import io.crashpoint.ledger.message.Team;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Handler;
import io.javalin.http.UnauthorizedResponse;
import io.javalin.security.BasicAuthCredentials;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a request's token allows. A team's token is read from the ledger for each request,
 * so its revocation takes effect on all coordinators at once.
 */
final class AccessControl {
  private static final String CALLER_ATTRIBUTE = "crashpoint.caller";

  /** The kinds of token. */
  enum Role {
    WORKER("the worker token"),
    OPERATOR("the submitter token"),
    TEAM("a team's token"),
    READER("a read-only token");

    private final String description;

    Role(String description) {
      this.description = description;
    }
  }

  /** What a route requires. */
  enum Permission {
    WORK("the worker token", Role.WORKER, Role.OPERATOR),
    READ("the submitter token or a team's token", Role.OPERATOR, Role.TEAM, Role.READER),
    SUBMIT("the submitter token or a team's token that is not read-only", Role.OPERATOR, Role.TEAM),
    MANAGE("the submitter token", Role.OPERATOR),
    MONITOR("any token", Role.values());

    private final String description;

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final Set<Role> roles;

    Permission(String description, Role... roles) {
      this.description = description;
      this.roles = Set.of(roles);
    }
  }

  /** The sender of a request. The worker token has the operator's {@code teamName}. */
  record Caller(Role role, String teamName) {
    boolean canChangeCampaign(String ownerName) {
      return role == Role.OPERATOR || (role == Role.TEAM && teamName.equals(ownerName));
    }
  }

  private final CoordinatorSettings settings;
  private final TeamTable teams;

  AccessControl(CoordinatorSettings settings, TeamTable teams) {
    this.settings = settings;
    this.teams = teams;
  }

  /** Returns the sender of a request that {@link #requirePermission} has admitted. */
  static Caller getCaller(Context context) {
    return Objects.requireNonNull(context.attribute(CALLER_ATTRIBUTE));
  }

  Handler requirePermission(Permission permission, Handler handler) {
    return context -> {
      String header = context.header("Authorization");
      if (permission == Permission.WORK
          && !settings.acceptsToken(header)
          && AccessToken.findTeamToken(header) != null) {
        // A follower serves these routes itself, and cannot read the ledger.
        throw new UnauthorizedResponse("this request needs the worker token, not a team's token");
      }
      Caller caller =
          findCaller(header)
              .orElseThrow(
                  () ->
                      new UnauthorizedResponse(
                          "missing or wrong token, or a revoked one; set "
                              + AccessToken.ENVIRONMENT_VARIABLE));
      if (!permission.roles.contains(caller.role())) {
        throw new ForbiddenResponse(
            "this request needs " + permission.description + ", not " + caller.role().description);
      }
      context.attribute(CALLER_ATTRIBUTE, caller);
      handler.handle(context);
    };
  }

  /** A browser sends no bearer token, so a page also accepts the token as a Basic password. */
  Handler requirePassword(Handler handler) {
    return context -> {
      BasicAuthCredentials credentials = context.basicAuthCredentials();
      if (findCaller(
              credentials == null
                  ? context.header("Authorization")
                  : "Bearer " + credentials.getPassword())
          .filter(caller -> Permission.READ.roles.contains(caller.role()))
          .isEmpty()) {
        context.header("WWW-Authenticate", "Basic realm=\"submitter token\"");
        throw new UnauthorizedResponse(
            "enter the submitter token or a team's token as the password");
      }
      handler.handle(context);
    };
  }

  private Optional<Caller> findCaller(@Nullable String header) {
    if (settings.acceptsToken(header)) {
      Role role = settings.submitterToken().matchesHeader(header) ? Role.OPERATOR : Role.WORKER;
      return Optional.of(new Caller(role, Team.OPERATOR.name()));
    }
    return Optional.ofNullable(AccessToken.findTeamToken(header))
        .flatMap(token -> teams.findToken(TeamTable.computeHash(token.getValue())))
        .filter(token -> !token.revoked())
        .map(token -> new Caller(token.readOnly() ? Role.READER : Role.TEAM, token.team().name()));
  }
}
