package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.trace.Configuration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class BisectIT {
  private static final String HEADER =
      Launcher.CURRENT_VERSION + "finding: {rule: durable-entry-lost}\nscenario_seed: 1\n";

  @TempDir Path directory;

  @Test
  void aFaultStepThatFindsNoCallDoesNotSkipAGoodCommit() throws IOException {
    runBisect(HEADER + "steps: [{crash: B}, {crash: {nodes: C, at_call: 500}}]").assertStatus(0);
  }

  @Test
  void surplusAddressedFaultsDoNotSkipAGoodCommit() throws IOException {
    String faults =
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                occurrence ->
                    "{node: B, phase: follower, role: log/N.log, call: data-sync, occurrence: %d, kind: slow-call}"
                        .formatted(occurrence))
            .toList()
            .toString();

    runBisect(HEADER + "steps: [elect]\naddressed_faults: " + faults).assertStatus(0);
  }

  @Test
  void badUsageAborts() throws IOException {
    runBisect("steps: [elect]").assertStatus(128);
    runBisect(HEADER + "steps: [elect]", "--target", "rafft").assertStatus(128);
    runBisect(HEADER + "steps: [elect]", "--snapshot-bytes", "banana").assertStatus(128);
  }

  @Test
  void aBuildThatIsMissingOrHasNoMemoryIsSkipped() throws IOException {
    Path target = RaftVariantBundle.createBundle(directory, FailureStatusIT.ExhaustedTarget.class);

    runBisect(HEADER + "steps: [elect]", "--library", "absent.jar").assertStatus(125);
    runBisect(HEADER + "steps: [elect]", "--target", target).assertStatus(125);
  }

  /** The Raft target, whose first run ends with an error. All later runs pass. */
  public static final class FirstRunErrorTarget extends ForwardingTarget {
    private boolean errorThrown;

    public FirstRunErrorTarget() throws ReflectiveOperationException {
      super(
          (Target)
              Class.forName("io.crashpoint.targets.raft.RaftTarget")
                  .getConstructor()
                  .newInstance());
    }

    @Override
    public void formatNode(NodeEnvironment environment, Configuration configuration)
        throws IOException {
      if (!errorThrown) {
        errorThrown = true;
        throw new IOException("the first formatNode fails");
      }
      super.formatNode(environment, configuration);
    }
  }

  @Test
  void errorInTheOwnRunIsSkippedAlthoughAllVariantsWouldPass() throws IOException {
    Path target = RaftVariantBundle.createBundle(directory, FirstRunErrorTarget.class);

    assertThat(runBisect(HEADER + "steps: [elect]", "--target", target).assertStatus(125).output())
        .contains("could not format node", "the first formatNode fails");
  }

  private Launcher.Result runBisect(String text, Object... options) throws IOException {
    Launcher launcher = new Launcher(directory);
    Stream<Object> command =
        Stream.of("replay", "--bisect", launcher.writeFile("finding.yaml", text));
    return launcher.runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }
}
