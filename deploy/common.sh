# Shared by the store scripts. load_member CONFIG_DIR INDEX DATA_DIR sets the member's variables.
set -euo pipefail
deploy_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
postgres_bin=${POSTGRES_BIN:-$(dirname "$(printf '%s\n' /usr/lib/postgresql/*/bin/psql | sort -V | tail -n 1)")}

exit_with_error() {
  echo "$*" >&2
  exit 2
}

# PostgreSQL refuses to run as root. Under `fleet up`, a server ends when its supervisor does.
run_prefix=(setpriv)
if ((EUID == 0)); then run_prefix+=(--reuid=postgres --regid=postgres --init-groups); fi
if [[ -n ${CRASHPOINT_SUPERVISOR_PID:-} ]]; then run_prefix+=(--pdeathsig=INT); else run_prefix+=(--pdeathsig=keep); fi

# Patroni before 3.0.3 lets a paused primary take its lock back through etcd's v3 API, which erases
# acknowledged commits. Its v2 driver compares before it writes.
choose_etcd_driver() {
  local patroni_version etcd_version
  patroni_version=$(patroni --version | cut -d ' ' -f 2)
  etcd_version=$(etcd --version | sed -n 's/^etcd Version: //p')
  if printf '%s\n' 3.0.3 "$patroni_version" | sort -CV; then
    echo etcd3
  elif printf '%s\n' 3.6.0 "$etcd_version" | sort -CV; then
    exit_with_error "Patroni $patroni_version is safe only with etcd's v2 API, which etcd $etcd_version lacks; install Patroni 3.0.3 or later"
  else
    echo etcd
  fi
}

# choose_server_programs DATA_DIRECTORY: sets postgres_bin to the version that wrote DATA_DIRECTORY,
# or else to the newest one that has a server. A client package creates a bin directory too.
choose_server_programs() {
  local version
  version=$(grep -sxE '[0-9]+' "$1/PG_VERSION") || version='*'
  # shellcheck disable=SC2086 # $version may be a pattern.
  postgres_bin=${POSTGRES_BIN:-$(dirname "$(printf '%s\n' /usr/lib/postgresql/$version/bin/postgres | sort -V | tail -n 1)")}
  [[ -x $postgres_bin/postgres ]] ||
    exit_with_error "$postgres_bin/postgres is not installed; on Debian run: apt-get install postgresql"
  [[ $("$postgres_bin/postgres" --version) == 'postgres (PostgreSQL) '${version}[!0-9]* ]] ||
    exit_with_error "$1 needs PostgreSQL $version, but $postgres_bin holds another version"
}

check_data_path() {
  [[ $1 =~ ^[[:alnum:]_./+=,-]+$ ]] ||
    exit_with_error "the store's directory '$1' may hold only letters, digits and _./+=,-"
}

# load_store CONFIG_DIR: sets the members, passwords and credentials that a client needs.
load_store() {
  config_directory=$(realpath "$1")
  source "$config_directory/store.env"
}

load_member() {
  (($# == 3)) || exit_with_error "usage: $0 CONFIG_DIR MEMBER_INDEX DATA_DIR"
  load_store "$1"
  [[ $2 =~ ^[0-9]$ && -n ${members[$2]:-} ]] ||
    exit_with_error "MEMBER_INDEX is '$2', expected 0 to $((${#members[@]} - 1))"
  member_index=$2
  name=member$2
  IFS=: read -r host postgres_port patroni_port etcd_client_port etcd_peer_port <<<"${members[$2]}"
  data=$(realpath -m "$3")
  check_data_path "$data"
  umask 077
  # Each server gets its own copy of the key, because PostgreSQL checks the file's owner.
  secrets=$data/$(basename "$0")
  mkdir -p "$secrets"
  cp "$1/store.crt" "$1/store.key" "$secrets"
  cd "$data"
  export HOME=$data
}

# Writes a template to $secrets, with each @variable@ replaced by that shell variable.
render_template() {
  local text
  text=$(<"$deploy_directory/templates/$1")
  while [[ $text =~ @([a-z_]+)@ ]]; do
    text=${text//"${BASH_REMATCH[0]}"/"${!BASH_REMATCH[1]}"}
  done
  printf '%s\n' "$text" >"$secrets/$1"
}

transfer_ownership() {
  if ((EUID == 0)); then
    chown postgres: "$data"
    chown -R postgres: "$secrets"
  fi
}

# Prints HOST:PORT of every member, comma-separated; $1 is the port's field in a member's address.
list_addresses() {
  printf '%s\n' "${members[@]}" | cut -d : -f "1,$1" | paste -sd ,
}

# run_psql ADDRESSES PARAMETER PSQL_ARGUMENT...
run_psql() {
  PGPASSWORD=$superuser_password PGSSLROOTCERT=$config_directory/store.crt timeout 10 "$postgres_bin/psql" \
    -XAtq -v ON_ERROR_STOP=1 "${@:3}" "postgresql://postgres@$1/crashpoint?sslmode=verify-full&connect_timeout=2&$2"
}

# query_primary SQL
query_primary() {
  run_psql "$(list_addresses 2)" target_session_attrs=read-write -c "$1"
}

# query_member INDEX PSQL_ARGUMENT...: the connection accepts SQL and replication commands.
query_member() {
  run_psql "$(cut -d : -f 1,2 <<<"${members[$1]}")" replication=database "${@:2}" 2>/dev/null
}

call_https() {
  curl -s --http1.1 --max-time 3 --cacert "$config_directory/store.crt" --cert "$config_directory/store.crt" \
    --key "$config_directory/store.key" "$@"
}

# call_patroni INDEX PATH CURL_ARGUMENT...
call_patroni() {
  call_https "${@:3}" "https://$(cut -d : -f 1,3 <<<"${members[$1]}")$2"
}

# call_etcd ADDRESSES ETCDCTL_ARGUMENT...: uses the v3 API.
call_etcd() {
  ETCDCTL_API=3 etcdctl --endpoints "https://${1//,/,https://}" --dial-timeout 2s --command-timeout 3s \
    --cacert "$config_directory/store.crt" --cert "$config_directory/store.crt" --key "$config_directory/store.key" "${@:2}"
}

# list_other_indexes INDEX
list_other_indexes() {
  printf '%s\n' "${!members[@]}" | grep -vx "$1"
}

# write_file PATH TEXT
write_file() {
  echo "$2" >"$1"
  chown --reference="${1%/*}" "$1"
  sync "$1" "${1%/*}"
}

# compute_checksum DIR: covers the tables, the commit states, the log and the control file of a PostgreSQL directory.
compute_checksum() {
  (cd "$1" && find base global pg_xact pg_multixact pg_wal/ -type f ! -name pg_internal.init -exec cksum {} +) | LC_ALL=C sort | sha256sum
}

# save_checksum DIR: after a shutdown, lets check-data-directory tell a whole copy from one that began earlier.
save_checksum() {
  if [[ -d $1/global ]]; then write_file "$1/crashpoint.checksum" "$(compute_checksum "$1")"; fi
}
