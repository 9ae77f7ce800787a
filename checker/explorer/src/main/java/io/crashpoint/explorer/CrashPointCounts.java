package io.crashpoint.explorer;

/**
 * The counts of a run's crash points, probes and audits.
 *
 * @param seen storage calls, each of which is a crash point
 * @param probed crash points at which at least one recovery was checked, by a probe or by a real
 *     crash
 * @param recoveries recoveries that probes executed
 * @param reusedRecoveries probes that reused a recovery of an equal disk; in a sweep, the crashes
 *     that got no run, which is negative in the run that proposes the omitted first crashes
 * @param audited probes of points that the context sampler had skipped; in a sweep, the recoveries
 *     in the cluster that were compared with the recovery alone
 * @param auditDifferences those of them that gave a new state key or a violation; in a sweep,
 *     another state
 */
public record CrashPointCounts(
    long seen,
    long probed,
    long recoveries,
    long reusedRecoveries,
    long audited,
    long auditDifferences) {
  public static final CrashPointCounts ZERO = new CrashPointCounts(0, 0, 0, 0, 0, 0);

  public CrashPointCounts addCounts(CrashPointCounts other) {
    return new CrashPointCounts(
        seen + other.seen,
        probed + other.probed,
        recoveries + other.recoveries,
        reusedRecoveries + other.reusedRecoveries,
        audited + other.audited,
        auditDifferences + other.auditDifferences);
  }

  public long countSkipped() {
    return seen - probed;
  }
}
