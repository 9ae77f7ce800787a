# Decides which standby may become the primary, from the members' logs and not from etcd, whose disks
# can be as old as PostgreSQL's. See journal/store-election.md.
#
# An acknowledged commit is on two of the three disks, but a server cannot tell whether it started
# from an old copy. So a standby is unconfirmed from its start until it has caught up with a
# primary. Two confirmed standbys elect the one with the later log; otherwise all three members do.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

# The state file names the server's start time, so a restart or a restored copy voids it.
start_time_sql="extract(epoch FROM pg_postmaster_start_time())::text"
state_sql="coalesce(substring(pg_read_file('crashpoint.state', 0, 100, true) FROM '^' || $start_time_sql || ' (\\w+)'), 'unconfirmed')"

# A suspect directory may be a torn copy, or an intact one that holds the last copy of a commit. So it
# is never confirmed, and wins an election only if its log is later than all others. Even then it is not
# promoted beside a trusted member: that one streams the log from the lock's holder, and then wins.
is_trusted_sql="(pg_stat_file('crashpoint.suspect', true) IS NULL)"

# True on a primary once a standby has the whole log of the previous timeline. The name excludes
# pg_basebackup, which streams the log long before it has the tables.
# shellcheck disable=SC2034 # The scripts that source this one use it.
has_replica_sql="EXISTS (SELECT FROM pg_stat_replication WHERE application_name LIKE 'member_'
  AND state = 'streaming' AND flush_lsn > coalesce(pg_last_wal_replay_lsn(), '0/0'))"

# Extends a file and syncs the log, so it fails on a full disk and times out on a hung one.
# shellcheck disable=SC2034 # The scripts that source this one use it.
commit_probe_sql="CREATE TEMPORARY TABLE commit_probe ON COMMIT DROP AS SELECT 1"

# read_state INDEX: prints confirmed, unconfirmed, forced, forced_alone, or for a primary replicated.
read_state() {
  query_member "$1" -c "SELECT $state_sql"
}

# is_empty INDEX: a member with an empty disk runs no PostgreSQL, so its Patroni answers for it.
is_empty() {
  [[ $(call_patroni "$1" /patroni) == *'"role": "uninitialized"'* ]]
}

# query_log_removed POSITION: prints t if the primary has removed the log that follows POSITION, f if it
# has not, and nothing without a primary.
query_log_removed() {
  query_primary "
    SELECT substr(pg_walfile_name('$1'::pg_lsn + 1), 9) < min(substr(name, 9)) FROM pg_ls_waldir()
    WHERE name ~ '^[0-9A-F]{24}$'" 2>/dev/null
}

# write_state INDEX START_TIME STATE
write_state() {
  local directory
  directory=$(query_member "$1" -c "SHOW data_directory") &&
    query_member "$1" -c "COPY (SELECT '$2 $3') TO '$directory/crashpoint.state'"
}

# read_position INDEX CANDIDATE_INDEX: prints a standby's state, and its timeline and log position
# as one string that sorts in log order. Fails while that position is not final: the standby still
# replays its own log, could acknowledge a commit of the previous primary, or may yet be promoted. Two
# promotions from one log would choose the same timeline.
read_position() {
  local candidate_host candidate_port output state is_trusted timeline position
  IFS=: read -r candidate_host candidate_port _ <<<"${members[$2]}"
  output=$(query_member "$1" -c "
    SELECT $state_sql, $is_trusted_sql::int FROM pg_stat_activity
    WHERE backend_type = 'startup' AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')
      AND ($1 = $2 OR pg_stat_file('crashpoint.promoting', true) IS NULL)
      AND ($1 = $2 OR current_setting('primary_conninfo') = ''
        OR strpos(current_setting('primary_conninfo') || ' ', 'host=$candidate_host port=$candidate_port ') > 0)" \
    -c IDENTIFY_SYSTEM) || return
  [[ $output == *$'\n'* ]] || return
  IFS='|' read -r state is_trusted _ timeline position _ <<<"${output/$'\n'/|}"
  printf '%s %08X%08X%08X%s\n' "$state" "$timeline" "0x${position%/*}" "0x${position#*/}" "$is_trusted"
}

# check_election CANDIDATE_INDEX [--promotion]: succeeds if the candidate has every acknowledged commit.
# Otherwise prints the reason, and returns 1 if it has lost or 2 if the election is undecided.
check_election() {
  local index state position required_log_count=3 LC_ALL=C
  local -a positions=() confirmed_positions=() missing_names=()
  for index in "${!members[@]}"; do
    if read -r state position < <(read_position "$index" "$1"); then
      positions[index]=$position
      if [[ $state == confirmed ]]; then confirmed_positions[index]=$position; fi
      if [[ $state == forced ]] && ((required_log_count > 2)); then required_log_count=2; fi
      if [[ $state == forced_alone ]]; then required_log_count=1; fi
    elif ((index == $1)); then
      echo "member$1 is not a standby that has replayed its log"
      return 2
    fi
  done
  if ((${#confirmed_positions[@]} >= 2)); then
    positions=()
    for index in "${!confirmed_positions[@]}"; do positions[index]=${confirmed_positions[index]}; done
  else
    for index in "${!members[@]}"; do
      [[ -n ${positions[index]:-} ]] || is_empty "$index" || missing_names+=("member$index")
    done
    if ((${#missing_names[@]} > 1 || (${#missing_names[@]} == 1 && ${#positions[@]} < required_log_count))); then
      echo "member$1 waits for ${missing_names[*]}, which may hold later commits; deploy/force-store-start starts with two members"
      return 2
    fi
  fi
  for index in "${!positions[@]}"; do
    if [[ ${positions[index]} > ${positions[$1]:-} ]]; then
      echo "member$1 defers to member$index, whose log is later or confirmed"
      return 1
    fi
  done
  # A position ends in 1 if its member is trusted.
  if [[ ${2:-} == --promotion && ${positions[$1]} == *0 && "${positions[*]} " == *'1 '* ]]; then
    echo "member$1 may be a file copy of a running server, and waits until another member has streamed its log;" \
      "if no file changed during the copy, delete its file crashpoint.suspect"
    return 2
  fi
}
