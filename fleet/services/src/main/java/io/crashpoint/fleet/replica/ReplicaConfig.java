package io.crashpoint.fleet.replica;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of replicas.json, which is the same on all coordinators. A replica's id is its index
 * in {@code replicas}. Addresses may be edited, but not their number.
 */
public record ReplicaConfig(int version, UUID clusterId, List<Member> replicas) {
  public static final String FILE_NAME = "replicas.json";
  public static final String PEER_TOKEN_FILE = "peer.token";
  public static final String PEER_CERTIFICATE_FILE = "peer.crt";
  public static final String PEER_KEY_FILE = "peer.key";

  private static final int VERSION = 1;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  /** A coordinator, which serves HTTP at {@code port} and Raft at {@code raftPort}. */
  public record Member(String host, int port, int raftPort) {
    public Member {
      NodeAddress.parseAddress(host + ":" + port);
      NodeAddress.parseAddress(host + ":" + raftPort);
    }

    /** Parses HOST or HOST:PORT:RAFT_PORT. */
    public static Member parseMember(String text) {
      Matcher matcher =
          Pattern.compile("([\\p{Alnum}.-]+)(?::([0-9]{1,5}):([0-9]{1,5}))?").matcher(text);
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "coordinator '" + text + "' is neither HOST nor HOST:PORT:RAFT_PORT");
      }
      return new Member(
          matcher.group(1),
          Integer.parseInt(Objects.requireNonNullElse(matcher.group(2), "7420")),
          Integer.parseInt(Objects.requireNonNullElse(matcher.group(3), "7421")));
    }

    public URI formatUrl(boolean tls) {
      return URI.create((tls ? "https://" : "http://") + host + ":" + port);
    }
  }

  public ReplicaConfig {
    if (version != VERSION) {
      throw new IllegalArgumentException("version is " + version + ", expected " + VERSION);
    }
    if (replicas.size() != 3 && replicas.size() != 5) {
      throw new IllegalArgumentException(
          "a replicated ledger needs 3 or 5 coordinators, not " + replicas.size());
    }
    if (replicas.stream()
            .flatMap(
                member ->
                    Stream.of(member.port, member.raftPort).map(port -> member.host + ":" + port))
            .distinct()
            .count()
        != 2L * replicas.size()) {
      throw new IllegalArgumentException("two of the coordinators' addresses are the same");
    }
  }

  /** Returns the configuration of a new cluster. */
  public static ReplicaConfig createConfig(List<Member> replicas) {
    return new ReplicaConfig(VERSION, UUID.randomUUID(), replicas);
  }

  /** Returns null if {@code directory} has no replicas.json. */
  public static @Nullable ReplicaConfig findConfig(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    try {
      return Files.exists(file) ? MAPPER.readValue(file.toFile(), ReplicaConfig.class) : null;
    } catch (JsonProcessingException exception) {
      throw new IllegalArgumentException(file + ": " + exception.getOriginalMessage(), exception);
    }
  }

  public void writeConfig(Path directory) throws IOException {
    AtomicFiles.replaceFile(directory.resolve(FILE_NAME), MAPPER.writeValueAsString(this) + "\n");
  }
}
