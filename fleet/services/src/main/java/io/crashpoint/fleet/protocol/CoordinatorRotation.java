package io.crashpoint.fleet.protocol;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Chooses the coordinator of one client. Each client has its own random order, so the clients of a
 * failed coordinator spread over the others. It returns to its first one once that is healthy.
 */
public final class CoordinatorRotation {
  /**
   * With the longest heartbeat interval, this stays below the 30 s for which a coordinator keeps an
   * idle connection.
   */
  public static final Duration PROBE_INTERVAL = Duration.ofSeconds(20);

  /** The body of /health from a coordinator that is neither degraded nor unavailable. */
  public static final String HEALTHY_BODY = "ok\n";

  /**
   * A client returns after a random number of healthy probes, up to this one. A restarted JVM is
   * too slow at first for all of its clients.
   */
  static final int MAX_PROBE_COUNT = 4;

  private final List<URI> urls;
  private int remainingProbeCount;
  private int index;
  private long nextProbeNanos = System.nanoTime();

  public CoordinatorRotation(List<URI> urls) {
    this.urls = new ArrayList<>(new LinkedHashSet<>(urls));
    Collections.shuffle(this.urls);
  }

  public int countUrls() {
    return urls.size();
  }

  public synchronized URI getCurrentUrl() {
    return urls.get(index);
  }

  /** Moves to the next coordinator, unless a concurrent request has already left {@code url}. */
  public synchronized void recordFailure(URI url) {
    if (url.equals(getCurrentUrl())) {
      index = (index + 1) % urls.size();
      remainingProbeCount = 1 + ThreadLocalRandom.current().nextInt(MAX_PROBE_COUNT);
    }
  }

  /**
   * Returns the coordinators whose /health is due: the next one and the first one. The probe keeps
   * a connection open. Otherwise a failure would start thousands of TLS handshakes at once.
   */
  public synchronized List<URI> takeDueProbes() {
    if (System.nanoTime() - nextProbeNanos < 0) {
      return List.of();
    }
    nextProbeNanos = System.nanoTime() + PROBE_INTERVAL.toNanos();
    return IntStream.of((index + 1) % urls.size(), 0)
        .distinct()
        .filter(probedIndex -> probedIndex != index)
        .mapToObj(urls::get)
        .toList();
  }

  public synchronized void recordProbe(URI url, String healthBody) {
    if (url.equals(urls.get(0)) && healthBody.equals(HEALTHY_BODY) && --remainingProbeCount <= 0) {
      index = 0;
    }
  }
}
