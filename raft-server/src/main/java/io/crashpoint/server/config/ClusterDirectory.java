package io.crashpoint.server.config;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.raft.RaftNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The directory given as {@code --data}: {@code cluster.json}, {@code token}, {@code peer-key}, a
 * subdirectory for each node that runs on this machine, and {@code trace/}.
 */
public record ClusterDirectory(Path path) {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .build();

  public Path getConfigFile() {
    return path.resolve("cluster.json");
  }

  public Path getTokenFile() {
    return path.resolve("token");
  }

  public Path getPeerKeyFile() {
    return path.resolve("peer-key");
  }

  public Path getTraceDirectory() {
    return path.resolve("trace");
  }

  public Path getNodeDirectory(int nodeId) {
    return path.resolve(NodeNames.formatName(nodeId));
  }

  /** Returns the token with which a client calls this cluster: CRASHPOINT_TOKEN, or the file's. */
  public AccessToken readClientToken() throws IOException {
    AccessToken token = AccessToken.findInEnvironment();
    return token == null ? AccessToken.readFile(getTokenFile()) : token;
  }

  public ClusterConfig readConfig() throws IOException {
    Path file = getConfigFile();
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          file + " does not exist; copy it from another node, or create a new cluster");
    }
    try {
      ClusterConfig config = MAPPER.readValue(file.toFile(), ClusterConfig.class);
      if (config == null) {
        throw new IllegalArgumentException(file + " holds null, expected an object");
      }
      return config;
    } catch (JsonProcessingException exception) {
      String reason =
          exception instanceof ValueInstantiationException && exception.getCause() != null
              ? exception.getCause().getMessage()
              : exception.getOriginalMessage();
      int line = exception.getLocation() == null ? 1 : exception.getLocation().getLineNr();
      throw new IllegalArgumentException(file + ":" + line + ": " + reason, exception);
    }
  }

  public void writeConfig(ClusterConfig config) throws IOException {
    AtomicFiles.replaceFile(
        getConfigFile(), MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(config) + "\n");
  }

  /**
   * Creates a new cluster. This is the only code that formats a node, and it does so with a new
   * peer key, so no formatted node can join a cluster that has already run.
   */
  public void createCluster(ClusterConfig config) throws IOException {
    List<Path> reservedPaths =
        new ArrayList<>(List.of(getConfigFile(), getPeerKeyFile(), getTraceDirectory()));
    IntStream.range(0, io.crashpoint.trace.NodeSet.MAX_NODE_COUNT)
        .forEach(nodeId -> reservedPaths.add(getNodeDirectory(nodeId)));
    for (Path reservedPath : reservedPaths) {
      if (Files.exists(reservedPath)) {
        throw new IllegalArgumentException(
            "cannot create a cluster in " + path + ": " + reservedPath + " already exists");
      }
    }
    Files.createDirectories(path);
    AccessToken.readOrCreateFile(getTokenFile());
    AccessToken.readOrCreateFile(getPeerKeyFile());
    for (int nodeId : config.getAddresses().keySet()) {
      RaftNode.formatStorage(
          nodeId,
          PrivateDirectories.createDirectory(getNodeDirectory(nodeId)),
          NodeNames.parseNames(config.initialVoters()));
    }
    writeConfig(config);
  }
}
