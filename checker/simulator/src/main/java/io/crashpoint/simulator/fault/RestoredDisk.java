package io.crashpoint.simulator.fault;

import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The disk that a restore tool has written for {@code node}, before its machine loses power.
 *
 * @param calls the mutating storage calls of the tool's last attempt
 */
public record RestoredDisk(int node, DiskState state, List<ToolCall> calls) {
  /** {@code stack} holds the frames that made the call. */
  public record ToolCall(StorageCall call, @Nullable String declaredRole, Throwable stack) {}
}
