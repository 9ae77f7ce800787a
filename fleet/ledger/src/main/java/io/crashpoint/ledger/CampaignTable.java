package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.ledger.message.Team;
import io.crashpoint.task.Submission;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Creates, lists, stops and deletes campaigns. */
public final class CampaignTable {

  /** The most campaigns that {@link #listCampaigns} returns. */
  public static final int PAGE_SIZE = 100;

  private static final int DELETED_TASKS_PER_TRANSACTION = 2_000;
  private static final int DELETED_ARTIFACTS_PER_TRANSACTION = 20;

  /**
   * An artifact without a campaign is kept this long, because a client uploads it before it
   * submits.
   */
  private static final long UPLOAD_RETENTION_MILLIS = 3_600_000;

  /** The stored form of {@link Submission#labels} and {@link Submission#systemProperties}. */
  record StringMap(Map<String, String> values) {}

  private final Database database;

  CampaignTable(Database database) {
    this.database = database;
  }

  /** Submits a campaign of the operator. */
  public String submitCampaign(String id, String checkerId, Submission submission) {
    return submitCampaign(id, checkerId, Team.OPERATOR.name(), submission);
  }

  /**
   * Returns the id of the team's campaign with the same key and {@code checkerId} that no client
   * has reported yet, and gives it the priority of {@code submission}. Without one, stores {@code
   * submission} as the campaign {@code id}.
   */
  public String submitCampaign(
      String id, String checkerId, String teamName, Submission submission) {
    TaskKey.checkCampaignId(id);
    Completion.checkMerge(submission.plan());
    Map<String, String> labels = new LinkedHashMap<>(submission.labels());
    if (!teamName.equals(Team.OPERATOR.name())) {
      labels.put("team", teamName);
    }
    return database.runLockedTransaction(
        transaction -> {
          Optional<String> existing =
              transaction.queryFirst(
                  """
          SELECT id FROM campaign
          WHERE id = ? OR (submission_key = ? AND checker_id = ? AND team_name = ? AND reported_at IS NULL AND state <> 'ROLLED_BACK')
          ORDER BY id <> ?, id LIMIT 1
          """,
                  row -> row.getString(1),
                  id,
                  submission.key(),
                  checkerId,
                  teamName,
                  id);
          if (existing.isPresent()) {
            attachSubmission(transaction, existing.get(), teamName, submission);
            return existing.get();
          }
          checkPriority(transaction, teamName, submission.priority());
          transaction.executeUpdate(
              """
          INSERT INTO campaign (id, submission_key, checker_id, priority, time_limit_millis, heap_bytes, state, created_at, labels, schedule, system_properties, team_name, retained_since)
          VALUES (?, ?, ?, ?, ?, ?, 'RUNNING', %s, ?, ?, ?, ?, %s)
          """
                  .formatted(transaction.getTimeMillis(), RetentionClock.NOW),
              id,
              submission.key(),
              checkerId,
              submission.priority(),
              getTimeLimitMillis(submission),
              submission.heapBytesPerTask(),
              Codec.encodeValue(new StringMap(labels)),
              Codec.encodeValue(new CampaignSchedule()),
              Codec.encodeValue(new StringMap(submission.systemProperties())),
              teamName);
          transaction.executeUpdate(
              "INSERT INTO specification VALUES (?, ?)", id, submission.specification());
          transaction.executeUpdate("INSERT INTO merge_result (campaign_id) VALUES (?)", id);
          for (String hash : submission.artifactHashes()) {
            ArtifactTable.retainSubmittedArtifact(transaction, id, hash);
          }
          RunningCampaign campaign =
              Objects.requireNonNull(RunningCampaign.loadCampaigns(transaction, checkerId).get(id));
          campaign.applyMerge(submission.plan());
          campaign.saveSchedule();
          return id;
        });
  }

  private static long getTimeLimitMillis(Submission submission) {
    Duration timeLimit = submission.timeLimit();
    return timeLimit == null ? 0 : Math.max(1, timeLimit.toMillis());
  }

  /** Applies each option of {@code submission} to the campaign {@code id}, or refuses it. */
  private static void attachSubmission(
      Transaction transaction, String id, String teamName, Submission submission)
      throws SQLException {
    record Options(int priority, long timeLimitMillis, byte[] systemProperties) {}
    Options stored =
        transaction
            .queryFirst(
                "SELECT priority, time_limit_millis, system_properties FROM campaign WHERE id = ?",
                row -> new Options(row.getInt(1), row.getLong(2), row.getBytes(3)),
                id)
            .orElseThrow();
    if (stored.timeLimitMillis() != getTimeLimitMillis(submission)
        || !Codec.decodeValue(stored.systemProperties(), StringMap.class)
            .values()
            .equals(submission.systemProperties())) {
      throw new IllegalArgumentException(
          "campaign "
              + id
              + " has the same key, but another time limit or other system properties; cancel it first");
    }
    if (stored.priority() != submission.priority()) {
      checkPriority(transaction, teamName, submission.priority());
    }
    // Also without a change, the update makes the commit wait until a standby has the campaign.
    transaction.executeUpdate(
        "UPDATE campaign SET priority = ? WHERE id = ?", submission.priority(), id);
  }

  private static void checkPriority(Transaction transaction, String teamName, int priority)
      throws SQLException {
    int maxPriority = TeamTable.readTeam(transaction, teamName).maxPriority();
    if (priority > maxPriority) {
      throw new IllegalArgumentException(
          "--priority %s exceeds %s, the highest priority of the team %s"
              .formatted(priority, maxPriority, teamName));
    }
  }

  /**
   * Returns the campaigns that were submitted after {@code previous}, oldest first, but at most a
   * page of them. Each has the form of {@link #findSummary}.
   */
  public List<CampaignStatus> listCampaigns(CampaignStatus.Position previous) {
    return database.runTransaction(
        transaction ->
            StatusQueries.selectSummaries(
                transaction,
                "WHERE (created_at, id) > (?, ?) ORDER BY created_at, id LIMIT " + PAGE_SIZE,
                previous.createdAtMillis(),
                previous.id()));
  }

  /**
   * Returns the ids of the running campaigns, newest first, and then of the others, last stopped
   * first. Only those count whose id or labels contain {@code filter}, in any letter case.
   */
  public List<String> listIdsByActivity(String filter) {
    String text = filter.toLowerCase(Locale.ROOT);
    return database
        .runTransaction(
            transaction ->
                transaction.queryRows(
                    "SELECT id, labels FROM campaign WHERE id IN (SELECT campaign_id FROM merge_result) ORDER BY state <> 'RUNNING', coalesce(stopped_at, created_at) DESC, id",
                    row -> Map.entry(row.getString(1), row.getBytes(2))))
        .stream()
        .filter(
            entry ->
                entry.getKey().contains(text)
                    || Codec.decodeValue(entry.getValue(), StringMap.class)
                        .values()
                        .values()
                        .stream()
                        .anyMatch(label -> label.toLowerCase(Locale.ROOT).contains(text)))
        .map(Map.Entry::getKey)
        .toList();
  }

  public Optional<CampaignStatus> findCampaign(String id) {
    return database.runTransaction(transaction -> StatusQueries.findCampaign(transaction, id));
  }

  /** Like {@link #findCampaign}, without the findings, files, comparisons and failed checks. */
  public Optional<CampaignStatus> findSummary(String id) {
    return database.runTransaction(
        transaction ->
            StatusQueries.selectSummaries(transaction, "WHERE id = ?", id).stream().findFirst());
  }

  /**
   * Like {@link #findCampaign}, but returns only what a failover keeps. A commit whose wait for the
   * standby was cancelled is visible to a plain read, whereas this write waits for the standby.
   */
  public Optional<CampaignStatus> findDurableCampaign(String id) {
    return database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate("UPDATE campaign SET priority = priority WHERE id = ?", id);
          return StatusQueries.findCampaign(transaction, id);
        });
  }

  /** Returns the name of the team that submitted the campaign {@code id}. */
  public Optional<String> findTeamName(String id) {
    return database.runTransaction(
        transaction ->
            transaction.queryFirst(
                "SELECT team_name FROM campaign WHERE id = ?", row -> row.getString(1), id));
  }

  /** Returns the number of workers that are in contact with any coordinator. */
  public int countWorkers() {
    return database.runTransaction(StatusQueries::countWorkers);
  }

  public Optional<byte[]> findSpecification(String id) {
    return database.runTransaction(
        transaction ->
            transaction.queryFirst(
                "SELECT content FROM specification WHERE campaign_id = ?",
                row -> row.getBytes(1),
                id));
  }

  /** Stops a running campaign, which then counts as reported. One that has stopped is unchanged. */
  public void cancelCampaign(String id) {
    database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate(
              "UPDATE campaign SET reported_at = CASE state WHEN 'RUNNING' THEN %s ELSE reported_at END WHERE id = ?"
                  .formatted(RetentionClock.NOW),
              id);
          stopCampaign(transaction, id, CampaignState.CANCELLED, "it was cancelled");
          return id;
        });
  }

  static void stopCampaign(Transaction transaction, String id, CampaignState state, String cause)
      throws SQLException {
    transaction.executeUpdate(
        "UPDATE campaign SET state = ?, stop_cause = ?, stopped_at = %s WHERE id = ? AND state = 'RUNNING'"
            .formatted(transaction.getTimeMillis()),
        state.name(),
        cause,
        id);
    transaction.deferUpdate("DELETE FROM open_task WHERE campaign_id = ?", id);
    transaction.deferUpdate("DELETE FROM waiting_outcome WHERE campaign_id = ?", id);
    transaction.deferUpdate("DELETE FROM worker_failure WHERE campaign_id = ?", id);
  }

  /**
   * Lets no further submission attach to a campaign that has stopped. Starts its retention period
   * only if it has an outcome, since a client downloads nothing of any other.
   */
  public void markReported(String id) {
    database.runTransaction(
        transaction ->
            transaction.executeUpdate(
                """
                UPDATE campaign SET submission_key = id, reported_at = coalesce(reported_at,
                  (SELECT %s FROM merge_result WHERE campaign_id = campaign.id AND length(outcome) > 0))
                WHERE id = ? AND state <> 'RUNNING'
                """
                    .formatted(RetentionClock.NOW),
                id));
  }

  /**
   * Deletes the campaigns that were reported at least {@code retention} ago on the {@link
   * RetentionClock}, and the artifacts that no campaign uses.
   */
  public void pruneCampaigns(Duration retention) {
    database
        .runTransaction(
            transaction ->
                transaction.queryRows(
                    "SELECT id FROM campaign WHERE reported_at <= ? ORDER BY id",
                    row -> row.getString(1),
                    Math.max(0, RetentionClock.readMillis(transaction) - retention.toMillis())))
        .forEach(this::deleteCampaign);
    long maxUploadMillis =
        database.runTransaction(RetentionClock::readMillis) - UPLOAD_RETENTION_MILLIS;
    // The outer condition is evaluated again for an artifact that a client uploads meanwhile.
    repeatDeletion(
        "DELETE FROM artifact WHERE uploaded_at < ? AND hash IN (SELECT hash FROM artifact WHERE uploaded_at < ? AND NOT EXISTS (SELECT 1 FROM campaign_artifact WHERE hash = artifact.hash) ORDER BY uploaded_at, hash LIMIT ?)",
        maxUploadMillis,
        maxUploadMillis,
        DELETED_ARTIFACTS_PER_TRANSACTION);
    repeatDeletion(
        "DELETE FROM artifact_part WHERE hash IN (SELECT part.hash FROM artifact_part part WHERE NOT EXISTS (SELECT 1 FROM artifact WHERE artifact.hash = part.part_hash))");
  }

  /**
   * Deletes a campaign. If that is interrupted, the campaign stays hidden until {@link
   * #pruneCampaigns} deletes the rest.
   */
  public void deleteCampaign(String id) {
    cancelCampaign(id);
    database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate("DELETE FROM merge_result WHERE campaign_id = ?", id);
          return transaction.executeUpdate("UPDATE campaign SET reported_at = 0 WHERE id = ?", id);
        });
    repeatDeletion(
        "DELETE FROM finished_task WHERE campaign_id = ? AND id <= (SELECT max(id) FROM (SELECT id FROM finished_task WHERE campaign_id = ? ORDER BY id LIMIT ?) oldest)",
        id,
        id,
        DELETED_TASKS_PER_TRANSACTION);
    database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate("DELETE FROM specification WHERE campaign_id = ?", id);
          transaction.executeUpdate("DELETE FROM campaign_artifact WHERE campaign_id = ?", id);
          return transaction.executeUpdate("DELETE FROM campaign WHERE id = ?", id);
        });
  }

  private void repeatDeletion(String sql, Object... parameters) {
    int deletedCount;
    do {
      deletedCount =
          database.runTransaction(transaction -> transaction.executeUpdate(sql, parameters));
    } while (deletedCount > 0);
  }
}
