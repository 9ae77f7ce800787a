package io.crashpoint.ledger.message;

/**
 * What the ledger knows of a team's token. Only its holder has the token itself.
 *
 * @param hash the token's SHA-256
 */
public record TeamToken(String hash, Team team, boolean readOnly, boolean revoked) {
  public static final int ID_LENGTH = 12;

  /** Names the token in lists and commands. */
  public String getId() {
    return hash.substring(0, ID_LENGTH);
  }

  /** Asks for a token of {@code teamName}, which is created with default limits if it is new. */
  public record Request(String hash, String teamName, boolean readOnly) {
    public Request {
      if (!hash.matches("[0-9a-f]{64}")) {
        throw new IllegalArgumentException("a token's hash must have 64 hexadecimal digits");
      }
    }
  }
}
