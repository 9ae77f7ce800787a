package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import java.sql.SQLException;
import java.util.List;

/** The tables, as migrations that each run once. To change the schema, append a migration. */
final class Schema {
  /** SQLite accepts BYTEA as a column type, and stores the bytes unchanged. */
  private static final List<String> MIGRATIONS =
      List.of(
          """
      CREATE TABLE campaign (
        id TEXT PRIMARY KEY, fingerprint TEXT NOT NULL, checker_id TEXT NOT NULL, target TEXT NOT NULL,
        run_count BIGINT NOT NULL, priority INTEGER NOT NULL, specification BYTEA NOT NULL,
        state TEXT NOT NULL, reported INTEGER NOT NULL DEFAULT 0, created_at BIGINT NOT NULL,
        time_limit_millis BIGINT NOT NULL, planned_round_count INTEGER NOT NULL DEFAULT 0,
        completed_run_count BIGINT NOT NULL DEFAULT 0, retried_run_count BIGINT NOT NULL DEFAULT 0,
        write_count BIGINT NOT NULL DEFAULT 0);
      CREATE TABLE artifact (hash TEXT PRIMARY KEY, content BYTEA NOT NULL, uploaded_at BIGINT NOT NULL);
      CREATE TABLE campaign_artifact (campaign_id TEXT, hash TEXT, PRIMARY KEY (campaign_id, hash));
      CREATE TABLE pending_batch (
        campaign_id TEXT, round_index INTEGER, first_run_id BIGINT, run_count INTEGER NOT NULL,
        lease_millis BIGINT NOT NULL, leased_at BIGINT NOT NULL DEFAULT 0,
        lease_count INTEGER NOT NULL DEFAULT 0, failure_count INTEGER NOT NULL DEFAULT 0,
        PRIMARY KEY (campaign_id, round_index, first_run_id));
      CREATE TABLE finished_batch (
        campaign_id TEXT, round_index INTEGER, first_run_id BIGINT, run_count INTEGER NOT NULL,
        digest BIGINT NOT NULL, acknowledgement_count INTEGER NOT NULL DEFAULT 1, results BYTEA NOT NULL,
        PRIMARY KEY (campaign_id, round_index, first_run_id));
      CREATE TABLE conflict (campaign_id TEXT, run_id BIGINT, seed TEXT NOT NULL, PRIMARY KEY (campaign_id, run_id));
      CREATE TABLE worker_contact (contacted_at BIGINT NOT NULL);
      INSERT INTO worker_contact VALUES (0)
      """,
          """
      CREATE TABLE member (id TEXT PRIMARY KEY, kind TEXT NOT NULL, campaign_id TEXT NOT NULL, seen_at BIGINT NOT NULL);
      CREATE TABLE campaign_page (
        campaign_id TEXT PRIMARY KEY, closed_round_count INTEGER NOT NULL DEFAULT 0,
        run_count BIGINT NOT NULL DEFAULT 0, snapshot_at BIGINT NOT NULL DEFAULT 0,
        result_at BIGINT NOT NULL DEFAULT 0, snapshot BYTEA, outcome BYTEA, report BYTEA);
      INSERT INTO campaign_page (campaign_id) SELECT id FROM campaign
          """,
          """
          CREATE TABLE batch_campaign AS SELECT * FROM campaign;
          DROP TABLE campaign;
          CREATE TABLE campaign (
            id TEXT PRIMARY KEY, submission_key TEXT NOT NULL, checker_id TEXT NOT NULL, priority INTEGER NOT NULL,
            time_limit_millis BIGINT NOT NULL, heap_bytes BIGINT NOT NULL, state TEXT NOT NULL,
            stop_cause TEXT NOT NULL DEFAULT '', created_at BIGINT NOT NULL, reported_at BIGINT,
            labels BYTEA NOT NULL, schedule BYTEA NOT NULL);
          CREATE INDEX campaign_by_state ON campaign (state);
          CREATE INDEX campaign_artifact_by_hash ON campaign_artifact (hash);
          CREATE TABLE specification (campaign_id TEXT PRIMARY KEY, content BYTEA NOT NULL);
          CREATE TABLE merge_result (campaign_id TEXT PRIMARY KEY, progress BYTEA, outcome BYTEA, merge_state BYTEA);
          CREATE TABLE open_task (
            campaign_id TEXT, id BIGINT, search BOOLEAN NOT NULL, worker_id TEXT NOT NULL DEFAULT '',
            avoided_worker_id TEXT NOT NULL, attempt_count INTEGER NOT NULL DEFAULT 0,
            failure_count INTEGER NOT NULL DEFAULT 0, stopping BOOLEAN NOT NULL DEFAULT FALSE,
            failure TEXT NOT NULL DEFAULT '', last_step TEXT NOT NULL DEFAULT '', input BYTEA NOT NULL,
            PRIMARY KEY (campaign_id, id));
          CREATE INDEX open_task_by_worker ON open_task (worker_id);
          CREATE TABLE finished_task (
            campaign_id TEXT, id BIGINT, state TEXT NOT NULL, worker_id TEXT NOT NULL, digest BIGINT NOT NULL,
            stopped BOOLEAN NOT NULL, input BYTEA NOT NULL, summary BYTEA NOT NULL, attachment BYTEA NOT NULL,
            PRIMARY KEY (campaign_id, id));
          CREATE INDEX finished_task_with_attachment ON finished_task (campaign_id, id) WHERE length(attachment) > 0;
          CREATE TABLE waiting_outcome (
            campaign_id TEXT, sequence BIGINT, task_id BIGINT NOT NULL, state TEXT NOT NULL,
            failure TEXT NOT NULL, last_step TEXT NOT NULL, PRIMARY KEY (campaign_id, sequence));
          CREATE TABLE worker (
            id TEXT PRIMARY KEY, checker_id TEXT NOT NULL, sequence BIGINT NOT NULL,
            free_thread_count INTEGER NOT NULL, seen_at BIGINT NOT NULL);
          CREATE TABLE clock (checker_id TEXT PRIMARY KEY, millis BIGINT NOT NULL, ticked_at BIGINT NOT NULL)
          """,
          """
          DROP TABLE batch_campaign;
          DROP TABLE campaign_page;
          DROP TABLE pending_batch;
          DROP TABLE finished_batch;
          DROP TABLE conflict;
          DROP TABLE member;
          DROP TABLE worker_contact
          """,
          """
          ALTER TABLE open_task ADD COLUMN expired_count INTEGER NOT NULL DEFAULT 0;
          ALTER TABLE open_task ADD COLUMN failed_steps BYTEA;
          ALTER TABLE open_task ADD COLUMN min_run_count INTEGER NOT NULL DEFAULT 0;
          ALTER TABLE open_task ADD COLUMN max_run_count INTEGER NOT NULL DEFAULT 0;
          ALTER TABLE open_task ADD COLUMN lost_run_count INTEGER NOT NULL DEFAULT 0;
          ALTER TABLE campaign ADD COLUMN stopped_at BIGINT;
          UPDATE campaign SET state = 'CANCELLED', stop_cause = 'an upgrade of Crashpoint interrupted it' WHERE state = 'RUNNING';
          DELETE FROM open_task;
          DELETE FROM waiting_outcome
          """,
          """
          ALTER TABLE waiting_outcome ADD COLUMN late_summary BYTEA
          """,
          // As in CampaignTable.markReported. A reported_at of 0 marks an interrupted deletion.
          """
          UPDATE campaign SET submission_key = id, reported_at = NULL
          WHERE state IN ('FAILED', 'ROLLED_BACK') AND reported_at > 0
          """,
          """
          ALTER TABLE campaign ADD COLUMN system_properties BYTEA;
          ALTER TABLE open_task ADD COLUMN straggling BOOLEAN NOT NULL DEFAULT FALSE;
          ALTER TABLE open_task ADD COLUMN started_at BIGINT NOT NULL DEFAULT 0;
          ALTER TABLE clock ADD COLUMN delay_millis BIGINT NOT NULL DEFAULT 0;
          ALTER TABLE waiting_outcome RENAME COLUMN late_summary TO summary;
          ALTER TABLE finished_task ADD COLUMN run_count BIGINT NOT NULL DEFAULT 0;
          ALTER TABLE finished_task ADD COLUMN error_count BIGINT NOT NULL DEFAULT 0;
          CREATE INDEX open_task_pending ON open_task (campaign_id) WHERE worker_id = '' OR straggling OR stopping;
          CREATE INDEX worker_by_checker ON worker (checker_id);
          CREATE INDEX worker_with_free_thread ON worker (checker_id, free_thread_count) WHERE free_thread_count > 0;
          CREATE INDEX artifact_by_upload ON artifact (uploaded_at, hash);
          CREATE INDEX campaign_by_creation ON campaign (created_at, id);
          CREATE TABLE team (
            name TEXT PRIMARY KEY, share_percent INTEGER NOT NULL, max_priority INTEGER NOT NULL,
            started_count BIGINT NOT NULL DEFAULT 0, queue_millis BIGINT NOT NULL DEFAULT 0,
            cpu_millis BIGINT NOT NULL DEFAULT 0, finding_count BIGINT NOT NULL DEFAULT 0);
          INSERT INTO team (name, share_percent, max_priority) VALUES ('operator', 100, 2147483647);
          CREATE TABLE token (
            hash TEXT PRIMARY KEY, team_name TEXT NOT NULL, read_only BOOLEAN NOT NULL, revoked BOOLEAN NOT NULL,
            created_at BIGINT NOT NULL);
          ALTER TABLE campaign ADD COLUMN team_name TEXT NOT NULL DEFAULT 'operator';
          CREATE TABLE finding_history (series TEXT PRIMARY KEY, updated_at BIGINT NOT NULL, content BYTEA NOT NULL);
          UPDATE campaign SET state = 'CANCELLED', stop_cause = 'an upgrade of Crashpoint interrupted it' WHERE state = 'RUNNING';
          DELETE FROM open_task;
          DELETE FROM waiting_outcome
          """,
          // Any stored time may be wrong, so each retention period starts again, after all of them.
          """
          CREATE TABLE retention_clock (millis BIGINT NOT NULL, ticked_at BIGINT NOT NULL);
          INSERT INTO retention_clock SELECT max(millis), 0 FROM (SELECT max(reported_at) AS millis FROM campaign
            UNION ALL SELECT max(uploaded_at) FROM artifact UNION ALL SELECT 1000000000000) AS times;
          CREATE TABLE worker_failure (
            campaign_id TEXT, worker_id TEXT, failure_count INTEGER NOT NULL, PRIMARY KEY (campaign_id, worker_id));
          CREATE TABLE artifact_part (hash TEXT, part_index INTEGER, part_hash TEXT NOT NULL, PRIMARY KEY (hash, part_index));
          ALTER TABLE worker ADD COLUMN stalled BOOLEAN NOT NULL DEFAULT FALSE;
          ALTER TABLE worker ADD COLUMN result_campaign_id TEXT NOT NULL DEFAULT '';
          ALTER TABLE campaign ADD COLUMN summary BYTEA;
          ALTER TABLE campaign ADD COLUMN retained_since BIGINT NOT NULL DEFAULT 0;
          UPDATE campaign SET retained_since = (SELECT millis FROM retention_clock);
          CREATE TABLE token_store (identity TEXT NOT NULL);
          UPDATE campaign SET state = 'CANCELLED', stop_cause = 'an upgrade of Crashpoint interrupted it' WHERE state = 'RUNNING';
          UPDATE campaign SET reported_at = (SELECT millis FROM retention_clock) WHERE reported_at > 0 OR (state = 'CANCELLED' AND reported_at IS NULL);
          DELETE FROM open_task;
          DELETE FROM waiting_outcome
          """);

  /** The version that has both the tables of batches and those of tasks. */
  private static final int CONVERSION_VERSION = 3;

  private Schema() {}

  static void migrateDatabase(Database database) {
    migrateDatabase(database, MIGRATIONS.size());
  }

  /** Returns whether any migration has run on a SQLite database. */
  static boolean existsInSqlite(Transaction transaction) throws SQLException {
    return transaction
        .queryFirst("SELECT 1 FROM sqlite_schema WHERE name = 'migration'", row -> true)
        .isPresent();
  }

  static int readVersion(Transaction transaction) throws SQLException {
    int version =
        transaction
            .queryFirst("SELECT max(version) FROM migration", row -> row.getInt(1))
            .orElseThrow();
    if (version > MIGRATIONS.size()) {
      throw new IllegalArgumentException(
          "the ledger has schema version "
              + version
              + ", but this release reads up to version "
              + MIGRATIONS.size());
    }
    return version;
  }

  static void migrateDatabase(Database database, int targetVersion) {
    database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate(
              "CREATE TABLE IF NOT EXISTS migration (version INTEGER PRIMARY KEY)");
          int version = readVersion(transaction);
          for (String migration : MIGRATIONS.subList(version, targetVersion)) {
            for (String statement : migration.split(";", -1)) {
              transaction.executeUpdate(statement);
            }
            transaction.executeUpdate("INSERT INTO migration VALUES (?)", ++version);
            if (version == CONVERSION_VERSION) {
              BatchMigration.convertCampaigns(transaction);
            }
          }
          return version;
        });
  }
}
