package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.server.http.ApiClient;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterUpIT {
  @TempDir Path directory;

  private final List<Process> supervisors = new ArrayList<>();

  @AfterEach
  void stopSupervisors() {
    supervisors.forEach(Process::destroy);
    supervisors.forEach(process -> process.onExit().join());
  }

  @Test
  void keepsDataAcrossRestartAndLeavesNoProcess() throws Exception {
    assertFails("at least 3", "cluster", "up", "--voters", "2");
    JsonNode first = startCluster("--voters", "1");
    assertThat(sendRequest(first, "PUT", "/v1/keys/key", "value")).contains("index");
    assertFails("in use by another process", "cluster", "up");
    assertFails("already running", "server", "--node", "A");
    stopCluster(first, Process::destroy);
    assertThat(directory.resolve("processes.json")).doesNotExist();
    assertFails("was created with 1", "cluster", "up", "--voters", "3");

    JsonNode second = startCluster("--spares", "1");
    assertThat(second.get("urls")).hasSize(2);
    assertThat(sendRequest(second, "PUT", "/v1/voters", "A,B")).contains("keeps it for life");
    assertThat(sendRequest(second, "GET", "/v1/keys/key", "")).isEqualTo("value");
    Process load = createProcess("cluster", "load", "--seconds", "2", "--clients", "2").start();
    assertThat(new String(load.getInputStream().readAllBytes())).contains("\"verdict\":\"pass\"");
    stopCluster(second, Process::destroyForcibly);
  }

  private JsonNode startCluster(String option, String value) throws Exception {
    Path file = directory.resolve("processes.json");
    supervisors.add(createProcess("cluster", "up", option, value).start());
    TestCluster.waitUntil(file + " exists", () -> Files.exists(file));
    return new ObjectMapper().readTree(file.toFile());
  }

  private void stopCluster(JsonNode cluster, Consumer<Process> signal) throws Exception {
    Process supervisor = supervisors.get(supervisors.size() - 1);
    signal.accept(supervisor);
    supervisor.waitFor();
    ApiClient client = createClient(cluster);
    for (JsonNode url : cluster.get("urls")) {
      NodeAddress address = NodeAddress.parseAddress(url.asText().substring("http://".length()));
      TestCluster.waitUntil(url + " is down", () -> client.findStatus(address) == null);
    }
  }

  private void assertFails(String expectedMessage, String... arguments) throws Exception {
    Process process = createProcess(arguments).start();
    supervisors.add(0, process);
    assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
    assertThat(new String(process.getInputStream().readAllBytes())).contains(expectedMessage);
    assertThat(process.exitValue()).isEqualTo(2);
  }

  private ProcessBuilder createProcess(String... arguments) {
    ProcessBuilder builder = TestCluster.createProcess(arguments);
    builder.command().addAll(List.of("--data", directory.toString()));
    return builder;
  }

  private static String sendRequest(JsonNode cluster, String method, String target, String body)
      throws Exception {
    String url = cluster.at("/urls/0").asText() + target;
    return createClient(cluster).sendRequest(method, url, body, Duration.ofSeconds(90)).body();
  }

  private static ApiClient createClient(JsonNode cluster) throws IOException {
    return new ApiClient(AccessToken.readFile(Path.of(cluster.get("token_file").asText())));
  }
}
