package io.crashpoint.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A shared secret that clients send as a bearer token. */
public final class AccessToken {
  public static final String ENVIRONMENT_VARIABLE = "CRASHPOINT_TOKEN";
  private static final String SCHEME = "Bearer ";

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
      byte[] bytes = new byte[32];
      new SecureRandom().nextBytes(bytes);
      AtomicFiles.replaceFile(file, HexFormat.of().formatHex(bytes) + "\n");
    }
    return readFile(file);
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
    return header != null
        && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        && MessageDigest.isEqual(
            value.getBytes(StandardCharsets.UTF_8),
            header.substring(SCHEME.length()).strip().getBytes(StandardCharsets.UTF_8));
  }
}
