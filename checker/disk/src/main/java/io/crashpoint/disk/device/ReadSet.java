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

  List<Observation> getObservations() {
    return observations;
  }
}
