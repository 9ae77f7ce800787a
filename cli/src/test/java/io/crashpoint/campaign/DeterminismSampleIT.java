package io.crashpoint.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Check;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeterminismSampleIT {
  @Test
  void resultThatDoesNotRepeatIsAnError() throws InterruptedException {
    try (Build build =
        Build.loadBuild(
            TargetBundle.locate(
                Path.of(System.getProperty("crashpoint.home")), "raft", List.of()))) {
      RunExecutor executor =
          new RunExecutor(
              build.createCampaign(
                  ConfigReader.parse("test", "strategy: random\nsteps: [{write: 1}]")),
              build.target());
      RunResult result =
          executor.executeRun(new RunTask(0, 0, Schedule.createFresh(0, 1), 0), new CoverageMap());
      ObjectNode altered = new ObjectMapper().valueToTree(result);
      altered.put("traceDigest", result.traceDigest() + 1);

      assertThat(repeatRun(executor, result).verdict()).isEqualTo(Verdict.PASS);
      Check check = repeatRun(executor, new ObjectMapper().convertValue(altered, RunResult.class));
      assertThat(check.verdict()).isEqualTo(Verdict.ERROR);
      assertThat(check.detail()).contains(result.seed());
    }
  }

  private static Check repeatRun(RunExecutor executor, RunResult result)
      throws InterruptedException {
    DeterminismSample sample = new DeterminismSample(1);
    sample.addResults(List.of(result));
    return sample.repeatRuns(executor, 1, 1).orElseThrow();
  }
}
