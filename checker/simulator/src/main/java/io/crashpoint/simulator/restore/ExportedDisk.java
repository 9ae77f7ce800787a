package io.crashpoint.simulator.restore;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A copy of a node's disk for one export process, which records how that process changes it. */
final class ExportedDisk {
  private static final Set<CallKind> SYNC_CALLS =
      Set.of(CallKind.SYNC, CallKind.DATA_SYNC, CallKind.SYNC_DIRECTORY);

  private final List<StorageCall> changes = new ArrayList<>();
  private final SimulatedDisk disk;

  ExportedDisk(DiskImage image) {
    disk =
        new SimulatedDisk(
            image,
            call -> {
              if (call.kind().isMutation() && !SYNC_CALLS.contains(call.kind())) {
                changes.add(call);
              }
              return null;
            });
  }

  Path getRoot() {
    return disk.getRoot();
  }

  /** Omits the creation of a lock file, since a power loss can take the node's own. */
  Stream<StorageCall> streamChanges() {
    return changes.stream()
        .filter(call -> call.kind() != CallKind.CREATE || !disk.wasLocked(call.path()));
  }
}
