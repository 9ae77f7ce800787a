# Patroni's leader key in etcd, through the API that its driver uses. Source it after load_store.
# shellcheck shell=bash
etcd_driver=$(choose_etcd_driver)
etcd_addresses=$(list_addresses 4)
leader_key=/crashpoint/ledger/leader
lock_timeout_seconds=20

call_etcd_v2() {
  ETCDCTL_API=2 etcdctl --endpoints "https://${etcd_addresses//,/,https://}" --ca-file "$config_directory/store.crt" \
    --cert-file "$config_directory/store.crt" --key-file "$config_directory/store.key" "$@"
}

# run_etcd_transaction CONDITION OPERATION
run_etcd_transaction() {
  printf '%s\n\n%s\n\n\n' "$1" "$2" | call_etcd "$etcd_addresses" txn | grep -qx SUCCESS
}

read_lock_holder() {
  if [[ $etcd_driver == etcd3 ]]; then
    call_etcd "$etcd_addresses" get --print-value-only "$leader_key"
  else
    call_etcd_v2 get "$leader_key"
  fi
}

# acquire_leader_lock NAME: Patroni promotes a standby that holds the lock, after check-promotion has
# repeated the election.
acquire_leader_lock() {
  local lease
  if [[ $etcd_driver == etcd3 ]]; then
    read -r _ lease _ < <(call_etcd "$etcd_addresses" lease grant "$lock_timeout_seconds") &&
      run_etcd_transaction "create(\"$leader_key\") = \"0\"" "put --lease=$lease $leader_key $1"
  else
    call_etcd_v2 mk --ttl "$lock_timeout_seconds" "$leader_key" "$1"
  fi
}

# release_leader_lock NAME
release_leader_lock() {
  if [[ $etcd_driver == etcd3 ]]; then
    run_etcd_transaction "value(\"$leader_key\") = \"$1\"" "del $leader_key"
  else
    call_etcd_v2 rm --with-value "$1" "$leader_key"
  fi
}

# The holder of the leader lock creates this key again.
delete_bootstrap_claim() {
  if [[ $etcd_driver == etcd3 ]]; then
    call_etcd "$etcd_addresses" del "${leader_key%/*}/initialize"
  else
    call_etcd_v2 rm "${leader_key%/*}/initialize"
  fi
}
