package io.crashpoint.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A shared secret that clients send as a bearer token. */
public final class AccessToken {
  public static final String ENVIRONMENT_VARIABLE = "CRASHPOINT_TOKEN";
  private static final String SCHEME = "Bearer ";
  private static final String TEAM_PREFIX = "crashpoint_team_";
  private static final Pattern TEAM_TOKEN = Pattern.compile(TEAM_PREFIX + "[0-9a-f]{64}");

  private final String value;

  private AccessToken(String text, String source) {
    value = text.replace("\uFEFF", "").strip();
    if (!value.matches("[!-~]{1,1024}")) {
      throw new IllegalArgumentException(
          source + " must hold 1 to 1024 printable ASCII characters and no space");
    }
  }

  /** Returns the token in {@code CRASHPOINT_TOKEN}, or null if that is unset or blank. */
  public static @Nullable AccessToken findInEnvironment() {
    String text = System.getenv(ENVIRONMENT_VARIABLE);
    return text == null || text.isBlank() ? null : new AccessToken(text, ENVIRONMENT_VARIABLE);
  }

  public static AccessToken readFile(Path file) throws IOException {
    return new AccessToken(Files.readString(file), file.toString());
  }

  /** Reads {@code file}, after writing a random token to it if it does not exist. */
  public static AccessToken readOrCreateFile(Path file) throws IOException {
    if (!Files.exists(file)) {
      AtomicFiles.replaceFile(file, generateSecret() + "\n");
    }
    return readFile(file);
  }

  public static AccessToken createTeamToken() {
    return new AccessToken(TEAM_PREFIX + generateSecret(), "a team's token");
  }

  private static String generateSecret() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Returns the token in an {@code Authorization} header if it has the form of a team's. */
  public static @Nullable AccessToken findTeamToken(@Nullable String header) {
    String text = readHeader(header);
    return TEAM_TOKEN.matcher(text).matches() ? new AccessToken(text, "a team's token") : null;
  }

  /** Returns whether it has the form of a team's token, which says nothing of its validity. */
  public boolean isTeamToken() {
    return TEAM_TOKEN.matcher(value).matches();
  }

  public String getValue() {
    return value;
  }

  /** Returns the value of an {@code Authorization} header. */
  public String formatHeader() {
    return SCHEME + value;
  }

  /** Compares an {@code Authorization} header with this token, in constant time. */
  public boolean matchesHeader(@Nullable String header) {
    return MessageDigest.isEqual(
        value.getBytes(StandardCharsets.UTF_8),
        readHeader(header).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the empty string, which is no token, unless {@code header} has a bearer token. */
  private static String readHeader(@Nullable String header) {
    return header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? header.substring(SCHEME.length()).strip()
        : "";
  }
}
