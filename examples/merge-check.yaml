# A merge gate. The seed and the run count are fixed, so one build always gives one result.
version: 1
seed: 1
runs: 50000

include: retained-voter.yaml
saved_findings: saved-findings # Copy a fixed bug's findings/ID.yaml here, to keep it fixed.

require:
  canary: ack-before-log-sync
  situations: {all: 0.01%, install-keeps-suffix: 0} # This library skips a snapshot that its log contains.

profiles:
  - {name: small, weight: 199}
  - {name: full-size, weight: 1, full_size: true}
