package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayJvmOptionsIT {
  @TempDir Path directory;

  /** The Raft target, which needs an internal package and an incubator module of the JDK. */
  public static final class ModuleDependentTarget extends ForwardingTarget {
    public ModuleDependentTarget() throws ReflectiveOperationException {
      super(
          (Target)
              Class.forName("io.crashpoint.targets.raft.RaftTarget")
                  .getConstructor()
                  .newInstance());
      if (!Object.class.getModule().isExported("sun.nio.ch", getClass().getModule())
          || ModuleLayer.boot().findModule("jdk.incubator.vector").isEmpty()) {
        throw new IllegalStateException("this JVM lacks sun.nio.ch or jdk.incubator.vector");
      }
    }
  }

  @Test
  void findingReplaysWithTheModuleOptionsOfItsCampaign() throws IOException {
    String options =
        "-Xmx1g -XX:TieredStopAtLevel=1 --add-exports java.base/sun.nio.ch=ALL-UNNAMED --add-modules jdk.incubator.vector";
    Launcher launcher = new Launcher(directory, Map.of("JAVA_OPTS", options));
    Path target = RaftVariantBundle.createBundle(directory, ModuleDependentTarget.class);
    Path mutant = Launcher.buildMutant("ack-before-log-sync");

    launcher
        .runCommand(
            "check",
            "--target",
            target,
            "--library",
            mutant,
            "--fail-fast",
            "--threads",
            2,
            "--output",
            "out")
        .assertStatus(1);

    assertThat(launcher.readSummary("out").get("findings")).isNotEmpty();
  }
}
