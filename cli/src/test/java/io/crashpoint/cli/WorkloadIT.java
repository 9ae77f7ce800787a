package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.target.workload.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The example workload, whose state lives on disk, with and without its planted bug. */
@Tag("long")
class WorkloadIT {
  private static final Path EXAMPLE = Launcher.ROOT.resolve("examples/workload");

  @TempDir Path directory;

  @Test
  void plantedBugIsFoundAndReplays() throws Exception {
    Launcher launcher = new Launcher(directory);
    Path target = buildTarget("raft");

    String output =
        launcher
            .runCommand(
                "check", "--target", target, "--fail-fast", "--threads", 2, "--output", "out")
            .assertStatus(1)
            .output();

    assertThat(output).contains("violation[wrong-workload-state]", "after open", "Accounts.java");
    String id = launcher.readSummary("out").at("/findings/0/id").asText();
    launcher
        .runCommand("replay", "out/findings/" + id + ".yaml", "--target", target)
        .assertStatus(1);
  }

  @Test
  void fixedWorkloadPasses() throws Exception {
    Launcher launcher = new Launcher(directory);
    Path target = buildTarget("raft", EXAMPLE.resolve("fix.patch").toString());

    launcher
        .runCommand("check", "--target", target, "--runs", 60, "--threads", 2, "--output", "out")
        .assertStatus(0);

    assertThat(launcher.readSummary("out").at("/situations/install").asLong()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Set.of(1, 2, 3, 4, 5).iterator().next()",
        "new HashSet<>(List.of(java.time.Month.values())).iterator().next().ordinal()"
      })
  void reportsApplyThatDependsOnHashOrder(String expression) throws Exception {
    assertThat(checkApplyExpression(expression)).contains("violation[wrong-workload-state]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "command.hashCode()",
        "new Key(Month.MAY).hash % 2",
        "NAMES.iterator().next().length()"
      })
  void reportsApplyThatDependsOnIdentityHashCode(String expression) throws Exception {
    assertThat(checkApplyExpression(expression))
        .contains("violation[wrong-workload-state]", "has digest");
  }

  @Test
  void passesApplyThatLooksUpIdentityHashCodeInStaticTable() throws Exception {
    assertThat(checkApplyExpression("VALUES.get(new Key(Month.MAY))"))
        .contains("pass: 0 findings")
        .doesNotContain("violation[");
  }

  @Test
  void reportsEscapeForObjectOfOtherClassLoader() throws Exception {
    assertThat(
            checkApplyExpression(
                "((Provider) java.security.Security.getProvider(\"Test\")).size()"))
        .contains("escape", "cannot be cast")
        .doesNotContain("violation[");
  }

  @Test
  void replayOfEscapePrintsLogAndCallers() throws Exception {
    String members =
        "static int startProcess() { System.out.println(\"before the escape\");"
            + " try { new ProcessBuilder(\"true\").start(); } catch (IOException e) {} return 0; }";
    Path target = buildWorkload("raft", members, "startProcess()", "");
    Files.writeString(directory.resolve("scenario.yaml"), "steps: [{write: 1}]");

    assertThat(
            new Launcher(directory)
                .runCommand("replay", "scenario.yaml", "--target", target, "--log")
                .assertStatus(3)
                .errors())
        .containsSubsequence(
            "before the escape", "at HashWorkload.applyCommand(", "error: the target escaped");
  }

  /** With these names, a salt that does not reverse the order would keep it. */
  @Test
  void reportsApplyThatDependsOnOrderOfSharedMap() throws Exception {
    String members =
        "enum Kind { USD, EUR; static final Map<Kind, Integer> FEES = new HashMap<>();"
            + " static { for (Kind kind : values()) FEES.put(kind, 1); } }";
    assertThat(checkWorkload(members, "Kind.FEES.toString().hashCode()"))
        .contains("violation[wrong-workload-state]", "has digest");
  }

  @Test
  void passesWorkloadThatSetsSerialFilter() throws Exception {
    String initializer =
        "static { ObjectInputFilter.Config.setSerialFilter(ObjectInputFilter.Config.createFilter(\"maxdepth=500\")); }";
    assertThat(checkWorkload(initializer, "1")).contains("pass: 0 findings");
  }

  @Test
  void passesWorkloadWithLargeArrayLiteral() throws Exception {
    String table =
        "static class Table { static final int[][] ROWS = {" + "{10,20,7},".repeat(2_600) + "}; }";
    assertThat(checkWorkload(table, "Table.ROWS[0][0]")).contains("pass: 0 findings");
  }

  @Test
  void passesWorkloadWhoseOpenOutlastsLivenessBound() throws Exception {
    Path target =
        buildWorkload(
            "jgroups-raft",
            "",
            "1",
            "java.util.concurrent.locks.LockSupport.parkNanos(200_000_000_000L);");
    Files.writeString(
        directory.resolve("scenario.yaml"),
        "{scenario_seed: 1, steps: [{wait: 250s}, {elect: A}, {write: 3}]}");

    new Launcher(directory)
        .runCommand("replay", "scenario.yaml", "--target", target)
        .assertStatus(0);
  }

  /** Each result identifies the class loader of the object that the JDK has called. */
  @Test
  void passesWorkloadWithJvmWideRegistrations() throws Exception {
    String members =
        """
        record Value(int number) implements Serializable {}
        static class Handler extends java.net.URLStreamHandler {
          protected java.net.URLConnection openConnection(java.net.URL url) { return new Connection(url); }
        }
        static class Connection extends java.net.URLConnection {
          Connection(java.net.URL url) { super(url); }
          public void connect() {}
        }
        static int filterCount, factoryCount;
        static {
          try {
            java.lang.management.ManagementFactory.getPlatformMBeanServer()
                .registerMBean(new javax.management.timer.Timer(), new javax.management.ObjectName("test:type=Timer"));
          } catch (javax.management.JMException exception) { throw new IllegalStateException(exception); }
          java.net.URL.setURLStreamHandlerFactory(protocol -> protocol.equals("memory") ? new Handler() : null);
          ObjectInputFilter.Config.setSerialFilter(info -> {
            filterCount++;
            return info.serialClass() == Value.class ? ObjectInputFilter.Status.ALLOWED : ObjectInputFilter.Status.REJECTED;
          });
          ObjectInputFilter.Config.setSerialFilterFactory((current, next) -> { factoryCount++; return next; });
        }
        static int useRegistrations() {
          try {
            ((Connection) new java.net.URL("memory:value").openConnection()).connect();
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            new ObjectOutputStream(bytes).writeObject(new Value(1));
            Value value = (Value) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
            if (filterCount == 0 || factoryCount == 0) throw new IllegalStateException("a registration was not called");
            try {
              ObjectInputFilter.Config.setSerialFilter(info -> ObjectInputFilter.Status.REJECTED);
            } catch (IllegalStateException alreadySet) { return value.number; }
            throw new IllegalStateException("one process has set two filters");
          } catch (IOException | ClassNotFoundException exception) { throw new IllegalStateException(exception); }
        }
        """;
    assertThat(checkWorkload(members, "useRegistrations()")).contains("pass: 0 findings");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        static { java.net.URL.setURLStreamHandlerFactory(protocol -> !protocol.equals("memory") ? null : new java.net.URLStreamHandler() {
          protected java.net.URLConnection openConnection(java.net.URL url) { return null; }
          protected int getDefaultPort() { return 7; }
          protected void parseURL(java.net.URL url, String spec, int start, int end) {
            setURL(url, "memory", "", -1, null, null, "/root/" + spec.substring(start, end), null, null);
          }
        }); }
        boolean isCorrect() throws Exception {
          java.net.URL url = new java.net.URL("memory:a");
          return url.getDefaultPort() == 7 && url.toString().equals("memory:/root/a") && url.equals(new java.net.URL("memory:a"));
        }
        """,
        """
        boolean isCorrect() {
          boolean wasUnset = ObjectInputFilter.Config.getSerialFilter() == null;
          ObjectInputFilter.Config.setSerialFilter(info -> ObjectInputFilter.Status.UNDECIDED);
          return wasUnset;
        }
        """,
        """
        javax.management.MBeanServer server = java.lang.management.ManagementFactory.getPlatformMBeanServer();
        static {
          try {
            java.lang.management.ManagementFactory.getPlatformMBeanServer()
                .registerMBean(new javax.management.timer.Timer(), new javax.management.ObjectName("test:type=Timer"));
          } catch (javax.management.JMException exception) { throw new IllegalStateException(exception); }
        }
        boolean isCorrect() throws Exception {
          return server.getAttribute(new javax.management.ObjectName("test:type=Timer"), "Empty").equals(true);
        }
        """
      })
  void nodeSeesRegistrationsAsItsOwnJvmWould(String members) throws Exception {
    String openStatement =
        "try { if (!isCorrect()) throw new Exception(); } catch (Exception cause) { throw new IllegalStateException(cause); }";
    Path target = buildWorkload("raft", members, "1", openStatement);
    Files.writeString(
        directory.resolve("scenario.yaml"), "{scenario_seed: 1, steps: [{write: 1}]}");

    new Launcher(directory)
        .runCommand("replay", "scenario.yaml", "--target", target)
        .assertStatus(0);
  }

  @Test
  void passesWorkloadThatFindsDriverThroughDriverManager() throws Exception {
    Files.writeString(
        Files.createDirectories(directory.resolve("sources/META-INF/services"))
            .resolve("java.sql.Driver"),
        "HashWorkload$Driver");
    String members =
        """
        public static class Driver implements java.sql.Driver {
          static {
            try { java.sql.DriverManager.registerDriver(new Driver()); }
            catch (java.sql.SQLException exception) { throw new IllegalStateException(exception); }
          }
          public java.sql.Connection connect(String url, Properties properties) { return null; }
          public boolean acceptsURL(String url) { return url.equals("jdbc:test:"); }
          public java.sql.DriverPropertyInfo[] getPropertyInfo(String url, Properties properties) { return null; }
          public int getMajorVersion() { return 1; }
          public int getMinorVersion() { return 0; }
          public boolean jdbcCompliant() { return false; }
          public java.util.logging.Logger getParentLogger() { return null; }
        }
        static int getDriverVersion() {
          try { return java.sql.DriverManager.getDriver("jdbc:test:").getMajorVersion(); }
          catch (java.sql.SQLException exception) { throw new IllegalStateException(exception); }
        }
        """;
    assertThat(checkWorkload(members, "getDriverVersion()")).contains("pass: 0 findings");
  }

  private String checkApplyExpression(String expression) throws Exception {
    return checkWorkload("", expression);
  }

  /**
   * Returns the output of a campaign whose workload declares {@code members}, and adds {@code
   * expression} to its state.
   */
  private String checkWorkload(String members, String expression) throws Exception {
    Path target = buildWorkload("raft", members, expression, "");
    return new Launcher(directory)
        .runCommand("check", "--target", target, "--runs", 8, "--fail-fast", "--threads", 2)
        .output();
  }

  /** Returns a target with such a workload, whose {@code openState} runs {@code openStatement}. */
  private Path buildWorkload(
      String targetName, String members, String expression, String openStatement) throws Exception {
    Path sources = directory.resolve("sources");
    Path services = Files.createDirectories(sources.resolve("META-INF/services"));
    Files.writeString(services.resolve(Workload.class.getName()), "HashWorkload");
    Path source =
        Files.writeString(
            sources.resolve("HashWorkload.java"),
            """
            import io.crashpoint.target.workload.*;
            import java.io.*;
            import java.time.Month;
            import java.util.*;
            public class HashWorkload implements Workload, WorkloadState {
              record Key(Month month, int hash) { Key(Month month) { this(month, month.hashCode()); } }
              static final Map<Key, Integer> VALUES = new HashMap<>(Map.of(new Key(Month.MAY), 1));
              static class Provider extends java.security.Provider { Provider() { super("Test", "1", ""); } }
              static { java.security.Security.addProvider(new Provider()); }
              static final Set<String> NAMES = Set.of("a", "bc");
              %s
              long appliedIndex, digest;
              public byte[] createCommand(java.util.random.RandomGenerator random, int size) { return new byte[1]; }
              public WorkloadState openState(java.nio.file.Path directory) { %s return new HashWorkload(); }
              public long getAppliedIndex() { return appliedIndex; }
              public long computeDigest() { return digest; }
              public void applyCommand(long index, byte[] command) { digest += %s; appliedIndex = index; }
              public void writeSnapshot(OutputStream output) throws IOException {
                new DataOutputStream(output).writeLong(digest);
              }
              public void restoreSnapshot(long index, InputStream input) throws IOException {
                digest = new DataInputStream(input).readLong();
                appliedIndex = index;
              }
            }
            """
                .formatted(members, openStatement, expression));
    Path target = buildTarget(targetName);
    runTool("javac", "--release", "17", "-proc:none", source.toString());
    runTool(
        "jar",
        "cf",
        target.resolve("adapter/workload.jar").toString(),
        "-C",
        sources.toString(),
        ".");
    return target;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private Path buildTarget(String targetName, String... patches)
      throws IOException, InterruptedException {
    Path target = directory.resolve("target");
    List<String> command =
        new ArrayList<>(
            List.of(EXAMPLE.resolve("build").toString(), targetName, target.toString()));
    command.addAll(List.of(patches));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    byte[] output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor()).as(new String(output, StandardCharsets.UTF_8)).isZero();
    return target;
  }
}
