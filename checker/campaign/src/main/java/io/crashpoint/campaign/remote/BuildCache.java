package io.crashpoint.campaign.remote;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.task.ArtifactStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares a loaded build among the campaigns that have the same jars, and keeps the last one that
 * fell out of use. The next such campaign then finds its classes rewritten and compiled.
 */
final class BuildCache {
  /** The paths of a specification are relative, and contain the hashes of the jars. */
  private record Key(TargetBundle bundle, Map<String, String> hashesByPath) {}

  /** The links to the jars of a build, and the build once a campaign has loaded it. */
  static final class Entry {
    private final Key key;
    private final Path jarDirectory;
    private @Nullable Build build;
    private int userCount;

    private Entry(Key key) throws IOException {
      this.key = key;
      jarDirectory = Files.createTempDirectory("crashpoint-jars");
    }

    /** Also for a loaded build, since {@code artifacts} may have deleted its jars meanwhile. */
    synchronized CampaignSpecification linkJars(
        CampaignSpecification specification, ArtifactStore artifacts) throws IOException {
      return specification.linkJars(jarDirectory, artifacts);
    }

    synchronized Build loadBuild(TargetBundle linkedBundle) {
      if (build == null) {
        build = Build.loadBuild(linkedBundle);
      }
      return build;
    }

    private synchronized void unloadBuild() throws IOException {
      if (build != null) {
        build.close();
      }
      try (Stream<Path> paths = Files.walk(jarDirectory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private final boolean keepsUnusedBuild;
  private final Map<Key, Entry> entries = new HashMap<>();

  BuildCache(boolean keepsUnusedBuild) {
    this.keepsUnusedBuild = keepsUnusedBuild;
  }

  /** Unloads the unused build if it is another, so that it takes no memory from this one. */
  synchronized Entry acquireEntry(CampaignSpecification specification) throws IOException {
    Key key = new Key(specification.bundle(), specification.hashesByPath());
    unloadUnusedBuilds(key);
    Entry entry = entries.get(key);
    if (entry == null) {
      entry = new Entry(key);
      entries.put(key, entry);
    }
    entry.userCount++;
    return entry;
  }

  synchronized void releaseEntry(Entry entry) throws IOException {
    entry.userCount--;
    unloadUnusedBuilds(keepsUnusedBuild ? entry.key : null);
  }

  private void unloadUnusedBuilds(@Nullable Key keptKey) throws IOException {
    for (Entry entry : List.copyOf(entries.values())) {
      if (entry.userCount == 0 && !entry.key.equals(keptKey)) {
        entries.remove(entry.key);
        entry.unloadBuild();
      }
    }
  }
}
