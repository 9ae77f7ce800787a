package io.crashpoint.disk.device;

import io.crashpoint.disk.internal.state.Observation;
import java.util.List;

/**
 * The listings, sizes, missing names and byte ranges that a disk's user observed of its initial
 * image. It is immutable and holds hashes only, so it keeps no file contents in memory.
 */
public final class ReadSet {
  private final List<Observation> observations;

  ReadSet(List<Observation> observations) {
    this.observations = observations;
  }

  /** Returns only the modification times, which a hash of a disk's content omits. */
  public ReadSet selectModificationTimes() {
    return new ReadSet(
        observations.stream().filter(Observation.ModificationTime.class::isInstance).toList());
  }

  List<Observation> getObservations() {
    return observations;
  }
}
