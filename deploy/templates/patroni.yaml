namespace: /crashpoint/
scope: ledger
name: @name@
restapi:
  listen: @host@:@patroni_port@
  connect_address: @host@:@patroni_port@
  certfile: @secrets@/store.crt
  keyfile: @secrets@/store.key
  cafile: @secrets@/store.crt
  verify_client: required
ctl:
  certfile: @secrets@/store.crt
  keyfile: @secrets@/store.key
  cacert: @secrets@/store.crt
@etcd_driver@:
  hosts: @etcd_addresses@
  protocol: https
  cacert: @secrets@/store.crt
  cert: @secrets@/store.crt
  key: @secrets@/store.key
bootstrap:
  dcs:
    ttl: 20
    loop_wait: 2
    retry_timeout: 5
    # A primary whose PostgreSQL has crashed hands over instead of restarting from its own disk.
    master_start_timeout: 0
    postgresql:
      use_pg_rewind: true
      parameters:
        max_connections: 200
        wal_keep_size: 1GB
        max_slot_wal_keep_size: 4GB
  initdb: [{encoding: UTF8}, {locale: C}, data-checksums]
  post_bootstrap: @postgres_bin@/psql -X -v ON_ERROR_STOP=1 -f @secrets@/setup.sql
postgresql:
  listen: @host@:@postgres_port@
  connect_address: @host@:@postgres_port@
  data_dir: @data@/postgres
  bin_dir: @secrets@/bin
  custom_conf: @secrets@/postgresql.conf
  # Patroni overrides this setting of custom_conf, with a file that trusts loopback.
  parameters: {hba_file: @secrets@/pg_hba.conf}
  pre_promote: bash @secrets@/check-promotion @secrets@ @member_index@
  pgpass: @secrets@/pgpass
  remove_data_directory_on_rewind_failure: true
  remove_data_directory_on_diverged_timelines: true
  basebackup: [{checkpoint: fast}]
  authentication:
    superuser: {username: postgres, password: "@superuser_password@", sslmode: verify-ca, sslrootcert: @secrets@/store.crt}
    replication: {username: replicator, password: "@replication_password@", sslmode: verify-ca, sslrootcert: @secrets@/store.crt}
watchdog:
  mode: "off"
