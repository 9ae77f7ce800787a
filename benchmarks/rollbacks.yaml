# Default runs, over half of them with an unannounced disk rollback.
version: 1
profiles:
  - {name: small, weight: 39}
  - name: rollback
    weight: 50
    cluster: {voters: [3, 3, 4, 5, 5]}
    faults: {disk_rollback_percent: 100, lost_disk_percent: 0}
  - name: rollback-calm
    weight: 10
    cluster: {voters: [3, 3, 4, 5, 5]}
    faults: {disk_rollback_percent: 100, lost_disk_percent: 0, crashes: [0, 1, 2], io_errors: 0}
  - name: lost
    weight: 6
    faults: {lost_disk_percent: 100, disk_rollback_percent: 0}
