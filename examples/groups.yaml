# Four groups share each node. Besides the usual faults, each run creates, deletes or moves some.
version: 1
cluster: {groups: 4}
