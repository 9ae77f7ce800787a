package io.crashpoint.server.config;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.PropertyBindingException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.type.LogicalType;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.admin.Backups;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .withCoercionConfig(
              LogicalType.Integer,
              coercions ->
                  coercions
                      .setCoercion(CoercionInputShape.String, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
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
      if (exception instanceof PropertyBindingException unknownKey) {
        reason += unknownKey.getMessageSuffix();
      }
      int line = exception.getLocation() == null ? 1 : exception.getLocation().getLineNr();
      throw new IllegalArgumentException(file + ":" + line + ": " + reason, exception);
    }
  }

  public void writeConfig(ClusterConfig config) throws IOException {
    AtomicFiles.replaceFile(
        getConfigFile(), MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(config) + "\n");
  }

  /** Returns the cluster's id. */
  public UUID readClusterId() throws IOException {
    return ClusterIdentity.getClusterId(readConfig(), AccessToken.readFile(getPeerKeyFile()));
  }

  /**
   * Creates a new cluster. This is the only code that formats a node, and it does so with a new id
   * and peer key, so no formatted node can join a cluster that has already run. The file {@code
   * creation-in-progress} exists meanwhile, and lets a repetition delete an interrupted attempt.
   *
   * @param backupFile the history with which the voters start. The cluster then also gets a new
   *     token, which a surviving node of the earlier cluster refuses
   */
  public void createCluster(ClusterConfig config, @Nullable Path backupFile) throws IOException {
    Path progressFile = path.resolve("creation-in-progress");
    List<Path> nodeDirectories =
        IntStream.range(0, io.crashpoint.trace.NodeSet.MAX_NODE_COUNT)
            .mapToObj(this::getNodeDirectory)
            .toList();
    if (!Files.exists(progressFile)) {
      requireAbsent(List.of(getConfigFile(), getPeerKeyFile(), getTraceDirectory()));
      requireAbsent(nodeDirectories);
      requireAbsent(backupFile == null ? List.of() : List.of(getTokenFile()));
    }
    Files.createDirectories(path);
    try (FileChannel channel =
        FileChannel.open(progressFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (channel.tryLock() == null) {
        throw new IllegalArgumentException("another process is creating a cluster in " + path);
      }
      syncDirectory(path);
      syncDirectory(path.resolve(".."));
      requireAbsent(List.of(getConfigFile(), getTraceDirectory()));
      // Every node that has run has this file.
      requireAbsent(nodeDirectories.stream().map(node -> node.resolve("incarnation")).toList());
      for (Path nodeDirectory : nodeDirectories) {
        if (Files.exists(nodeDirectory)) {
          Files.delete(PrivateDirectories.createEmptyDirectory(nodeDirectory));
        }
      }
      Files.deleteIfExists(getPeerKeyFile());
      if (backupFile != null) {
        Files.deleteIfExists(getTokenFile());
      }
      writeClusterFiles(config, backupFile);
      Files.delete(progressFile);
    }
  }

  private void writeClusterFiles(ClusterConfig config, @Nullable Path backupFile)
      throws IOException {
    AccessToken.readOrCreateFile(getTokenFile());
    UUID clusterId =
        ClusterIdentity.getClusterId(config, AccessToken.readOrCreateFile(getPeerKeyFile()));
    NodeSet voters = NodeNames.parseNames(config.initialVoters());
    for (int nodeId : config.getAddresses().keySet()) {
      Path nodeDirectory = PrivateDirectories.createDirectory(getNodeDirectory(nodeId));
      if (backupFile != null && voters.contains(nodeId)) {
        Backups.restoreBackup(backupFile, clusterId, nodeId, nodeDirectory, voters);
      } else {
        RaftNode.formatStorage(clusterId, nodeId, nodeDirectory, voters);
      }
    }
    writeConfig(config);
  }

  private void requireAbsent(List<Path> reservedPaths) {
    for (Path reservedPath : reservedPaths) {
      if (Files.exists(reservedPath)) {
        throw new IllegalArgumentException(
            "cannot create a cluster in " + path + ": " + reservedPath + " already exists");
      }
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
