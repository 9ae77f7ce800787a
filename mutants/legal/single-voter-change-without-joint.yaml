# Majorities of the old and the new voters may share only one node, so this design does not claim to
# survive the loss of that node's disk.
version: 1
faults: {disk_rollback_percent: 0, lost_disk_percent: 0}
