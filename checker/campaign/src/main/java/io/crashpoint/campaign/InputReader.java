package io.crashpoint.campaign;

import io.crashpoint.campaign.corpus.ChangedCode;
import io.crashpoint.campaign.corpus.CorpusFile;
import io.crashpoint.campaign.finding.Baseline;
import io.crashpoint.campaign.finding.FindingFile;
import io.crashpoint.campaign.gate.Gate;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.SavedBuilds;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.report.Provenance;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.Tracking;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.sandbox.coverage.LibraryLines;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.KnownBug;
import io.crashpoint.scenario.config.Policy;
import io.crashpoint.task.history.History;
import io.crashpoint.triage.finding.FindingId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads the {@link CampaignInputs} of a request. */
public final class InputReader {
  private InputReader() {}

  /**
   * Returns the baseline directory of {@code request}, and the files that its configuration names.
   */
  public static List<Path> listInputPaths(CampaignRequest request) throws IOException {
    Policy policy = request.config().policy();
    Path directory = request.getConfigDirectory();
    List<Path> paths = new ArrayList<>();
    Optional.ofNullable(request.baselineDirectory()).ifPresent(paths::add);
    policy.includes().forEach(name -> paths.add(directory.resolve(name)));
    for (String name : policy.savedFindings()) {
      paths.addAll(FindingFile.listSavedFiles(directory.resolve(name)));
    }
    Optional.ofNullable(policy.bugsFile()).map(directory::resolve).ifPresent(paths::add);
    if (policy.canary() != null) {
      paths.add(Canary.locateCanary(policy.canary(), request).source());
    }
    return paths;
  }

  /**
   * Reads every file that {@code request} refers to. It makes no run; {@link #runTrials} follows.
   *
   * @throws IllegalArgumentException if one of them is missing or invalid
   */
  public static CampaignInputs readInputs(Build build, CampaignRequest request) throws IOException {

    Policy policy = request.config().policy();
    policy.mutes().listMutes().forEach(FindingId::checkMute);
    Path baseline = request.baselineDirectory();
    Path directory = request.getConfigDirectory();
    Map<String, CampaignConfig> includes = new LinkedHashMap<>();
    for (String name : policy.includes()) {
      CampaignConfig included = ConfigReader.read(directory.resolve(name));
      Policy own = included.policy();
      if (own.canary() != null
          || !own.includes().isEmpty()
          || !own.savedFindings().isEmpty()
          || !own.mutes().listMutes().isEmpty()
          || own.bugsFile() != null) {
        throw new ConfigException(
            name
                + ": an included file cannot set require.canary, include, saved_findings, bugs or muted");
      }
      checkFile(build, request, name, included);

      includes.put(name, included);
    }

    List<FindingFile> saved = new ArrayList<>();
    for (String name : policy.savedFindings()) {
      for (FindingFile file : FindingFile.readSaved(directory.resolve(name))) {
        checkFile(build, request, file.path(), file.parseConfig());
        saved.add(file);
      }
    }

    CampaignConfig config = request.config();
    var unused = new RunExecutor(build.createCampaign(config), build.target());
    Duration timeLimit = request.timeLimit();
    List<KnownBug> bugs =
        policy.bugsFile() == null
            ? List.of()
            : KnownBug.readFile(directory.resolve(policy.bugsFile()));
    // The JUnit extension has no home, and another name for the target than the command has.
    String target = request.home() == null ? null : build.bundle().name();
    return new CampaignInputs(
        config,
        policy.canary() == null ? null : Canary.locateCanary(policy.canary(), request),
        includes,
        baseline == null && policy.savedFindings().isEmpty()
            ? null
            : Baseline.readBaseline(build.bundle(), target, baseline, saved),
        /* gate= */ null,
        baseline == null
            ? new Tracking(History.EMPTY, List.of(), bugs)
            : HistoryFile.readTracking(baseline, bugs),
        UnsupportedGoals.listGoals(
            build.target().getTarget().getProtocolProfile(),
            build.target().getTarget().getCapabilities()),
        request.failFast(),
        timeLimit == null ? CampaignInputs.NO_TIME_LIMIT : timeLimit.toNanos(),
        System.currentTimeMillis(),
        request.commands(),
        new Provenance(
            build.bundle().libraryJars().stream()
                .map(jar -> String.valueOf(jar.getFileName()))
                .toList(),
            baseline,
            new ReplayCommands(
                "crashpoint",
                null,
                SavedBuilds.listTargetArguments(build, Path.of("")),
                request.commands().systemProperties()),
            build.target().isRocksDbEmulated()),
        request.findingsDirectory());
  }

  /**
   * Returns {@code inputs} for a gate against {@code oldBundle}. It reruns no finding that the
   * baseline has recorded on that build, since such a finding could only be pre-existing. It also
   * reruns the fixed ones, since the change may revert a fix.
   *
   * @throws IllegalArgumentException if {@code oldBundle} does not load
   */
  public static CampaignInputs addGate(Build build, CampaignInputs inputs, TargetBundle oldBundle)
      throws IOException {
    String oldBuildId;
    try (Build oldBuild = Build.loadBuild(oldBundle)) {
      oldBuildId = oldBuild.id();
    }
    Baseline baseline =
        inputs.baseline() == null
            ? null
            : inputs.baseline().withFixedFindings(inputs.tracking().fixedFiles());
    SortedSet<String> knownIds =
        baseline == null ? new TreeSet<>() : baseline.listIdsOfBuild(oldBuildId);
    SortedSet<String> changedMethods =
        ChangedCode.listChangedMethods(
            build.bundle(), LibraryLines.hashLines(oldBundle.libraryJars()));
    return inputs.withGate(
        new Gate(oldBundle, oldBuildId, knownIds, changedMethods),
        baseline == null ? null : baseline.withoutFindings(knownIds));
  }

  /**
   * Makes the runs that precede a campaign, and returns {@code inputs} with the corpus of {@code
   * baselineDirectory}, unless that is null.
   *
   * @throws IllegalArgumentException if the library rejects one of its settings, or the canary is
   *     of another library
   */
  public static CampaignInputs runTrials(
      Build build, CampaignInputs inputs, @Nullable Path baselineDirectory) throws IOException {
    Optional.ofNullable(inputs.canary()).ifPresent(canary -> canary.checkLibrary(build.bundle()));
    for (int index = 0; index <= inputs.includes().size(); index++) {
      LibrarySettingTrial.checkValues(inputs.getSearchConfig(index), build.target());
    }
    CampaignConfig config = inputs.config();
    Gate gate = inputs.gate();
    if (gate != null) {
      return inputs.withConfig(
          CorpusFile.addGateCorpus(
              config, baselineDirectory, build, gate.oldBundle(), inputs.getSampleTimeout()));
    }
    return baselineDirectory == null
        ? inputs
        : inputs.withConfig(
            CorpusFile.addCorpus(
                config,
                baselineDirectory,
                build.bundle(),
                build.createFactory(config),
                inputs.getSampleTimeout()));
  }

  /** Refuses a file for another target, or with library settings that the target rejects. */
  private static void checkFile(
      Build build, CampaignRequest request, String fileName, CampaignConfig config) {
    if (request.home() != null
        && config.target() != null
        // The JUnit extension names a target after its adapter.
        && !config.target().equals(build.target().getTarget().getClass().getName())
        && !TargetBundle.isSameTarget(config.target(), build.bundle().name())) {
      throw new ConfigException(
          fileName
              + ": the file is for target '"
              + config.target()
              + "', not '"
              + build.bundle().name()
              + "'");
    }
    try {
      var unused = new RunExecutor(build.createCampaign(config), build.target());
    } catch (IllegalArgumentException exception) {
      throw new ConfigException(fileName + ": " + exception.getMessage());
    }
  }
}
