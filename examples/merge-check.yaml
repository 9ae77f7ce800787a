# A merge gate. The seed and the run count are fixed, so one build always gives one result.
#
#   crashpoint check examples/merge-check.yaml --library new.jar --against old.jar
version: 1
seed: 1
runs: 50000

# A whole server reports no install, so remove this line for one.
include: retained-voter.yaml

# Copy a fixed bug's findings/ID.yaml to this directory, to keep it fixed.
# saved_findings: saved-findings

require:
  # A build of your library with a known bug, which the campaign must catch.
  # canary: library-without-sync.jar
  supported_situations: {crash-of-leader: 1%, crash-in-recovery: 0.01%, crash-in-install: 0.01%}

profiles:
  - {name: small, weight: 199}
  - {name: full-size, weight: 1, full_size: true}
