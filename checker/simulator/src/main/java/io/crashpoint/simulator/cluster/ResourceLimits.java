package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.scenario.setting.Durations;
import io.crashpoint.simulator.run.EventQueue;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A machine's disk capacity and descriptor limit. Each holds until a virtual time. */
public final class ResourceLimits {
  private final EventQueue queue;
  private long capacityBytes;
  private long capacityEndMicros;
  private long maxDescriptorCount;
  private long descriptorLimitEndMicros;

  ResourceLimits(EventQueue queue) {
    this.queue = queue;
  }

  public void limitCapacity(long byteCount, Duration duration) {
    capacityBytes = byteCount;
    capacityEndMicros = queue.getNowMicros() + Durations.toMicros(duration);
  }

  public void limitDescriptors(long count, Duration duration) {
    maxDescriptorCount = count;
    descriptorLimitEndMicros = queue.getNowMicros() + Durations.toMicros(duration);
  }

  public void removeLimits() {
    capacityEndMicros = 0;
    descriptorLimitEndMicros = 0;
  }

  /** Returns the disk's capacity at this time. */
  public long getCapacityBytes() {
    return queue.getNowMicros() < capacityEndMicros ? capacityBytes : Long.MAX_VALUE;
  }

  /** Returns the error of a {@code call} that would exceed a limit, or null. */
  @Nullable IoFault findError(StorageCall call, SimulatedDisk disk) {
    if (queue.getNowMicros() < descriptorLimitEndMicros
        && IoFault.EMFILE.isApplicableTo(call.kind())
        && disk.measureUsage().descriptorCount() >= maxDescriptorCount) {
      return IoFault.EMFILE;
    }
    if (queue.getNowMicros() >= capacityEndMicros || call.kind() != CallKind.WRITE) {
      return null;
    }
    long fileBytes = disk.peekFileSize(call.path());
    long maxFileBytes = fileBytes + Math.max(0, capacityBytes - disk.measureUsage().byteCount());
    boolean addsHole = !call.needsSpace() && call.offset() >= fileBytes;
    if (addsHole || call.offset() + call.length() <= maxFileBytes) {
      return null;
    }
    return call.offset() < maxFileBytes ? IoFault.DISK_FULL : IoFault.ENOSPC;
  }
}
