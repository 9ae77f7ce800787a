package io.crashpoint.campaign;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.DeclaredStore;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Writes each node's simulated disk as real files: as it was at its last restart, or else at the
 * end.
 */
public final class DiskExport implements RunListener {
  private final Map<Integer, SimulatedDisk> liveDisks = new TreeMap<>();
  private final Map<Integer, DiskImage> crashImages = new TreeMap<>();

  private DiskExport() {}

  /** Runs {@code scenario}, writes one subdirectory for each node, and returns a line for each. */
  public static List<String> exportDisks(Build build, Scenario scenario, Path outputDirectory)
      throws IOException {
    DiskExport export = new DiskExport();
    WatchedTask.callWatched(
        "the run for --disk-output",
        () -> Simulation.runScenario(build.target(), scenario, export));
    Map<Integer, DiskImage> images = new TreeMap<>();
    export.liveDisks.forEach((node, disk) -> images.put(node, captureImage(disk)));
    images.putAll(export.crashImages);
    return writeImages(
        build,
        images,
        outputDirectory,
        node ->
            export.crashImages.containsKey(node) ? "at its last restart" : "at the end of the run");
  }

  /**
   * Writes {@code images} by node, and returns a line for each with the time that {@code
   * describeTime} gives.
   */
  public static List<String> writeImages(
      Build build,
      Map<Integer, DiskImage> images,
      Path outputDirectory,
      IntFunction<String> describeTime)
      throws IOException {
    Files.createDirectories(outputDirectory);
    try (Stream<Path> entries = Files.list(outputDirectory)) {
      if (entries.findAny().isPresent()) {
        throw new ConfigException(
            "--disk-output: the directory " + outputDirectory + " is not empty");
      }
    }
    List<String> lines = new ArrayList<>();
    for (Map.Entry<Integer, DiskImage> entry : images.entrySet()) {
      Path directory = outputDirectory.resolve(NodeSet.formatNode(entry.getKey()));
      writeImage(entry.getValue(), directory);
      lines.add(
          directory
              + ": "
              + describeTime.apply(entry.getKey())
              + describeUnreadableStore(build, entry.getValue()));
    }
    return lines;
  }

  private static String describeUnreadableStore(Build build, DiskImage image) {
    List<String> paths = image.listFiles().stream().map(FileSummary::path).toList();
    if (paths.contains(DeclaredStore.FILE_NAME)) {
      return "; the library cannot open it, because its native store has no files in the simulation";
    }
    return build.target().isRocksDbEmulated()
            && paths.stream().anyMatch(path -> path.matches("(.*/)?MANIFEST-\\d+"))
        ? "; the library cannot open it, because the files of the emulated RocksDB have another format"
        : "";
  }

  private static void writeImage(DiskImage image, Path directory) throws IOException {
    Path root = new SimulatedDisk(image, CallInterceptor.NONE).getRoot();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(root.relativize(path).toString()));
      }
    }
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    int node = point.address().node();
    // Before the first call of a later incarnation, its disk is what the crash left.
    if (liveDisks.put(node, point.disk()) != point.disk() && point.address().incarnation() > 1) {
      crashImages.put(node, captureImage(point.disk()));
    }
  }

  private static DiskImage captureImage(SimulatedDisk disk) {
    return disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE);
  }
}
