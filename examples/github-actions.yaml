# Copy to .github/workflows/crashpoint.yaml. Pull requests run the merge gate; each night runs a new
# seed against the previous night's findings. A status other than 0 fails the job.
name: crashpoint

on:
  pull_request:
  schedule:
    - cron: "17 1 * * *"

permissions:
  contents: read

jobs:
  check:
    runs-on: ubuntu-latest
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with: {distribution: temurin, java-version: 17, cache: maven}

      - name: Merge check
        if: github.event_name == 'pull_request'
        run: ./crashpoint check examples/merge-check.yaml

      - name: Restore the previous night
        if: github.event_name == 'schedule'
        uses: actions/cache/restore@v4
        with:
          path: crashpoint-output
          key: night-${{ github.run_id }}
          restore-keys: night-

      # One machine runs a part of the night. With a fleet, replace --runs with --coordinator URL.
      - name: Nightly check
        if: github.event_name == 'schedule'
        run: |
          baseline=()
          if [[ -f crashpoint-output/summary.json ]]; then baseline=(--baseline crashpoint-output); fi
          ./crashpoint check examples/nightly.yaml --seed "$(date -u +%Y%m%d)" --runs 5000 "${baseline[@]}"

      # A night with findings fails, and is the baseline that matters most.
      - name: Save this night
        if: always() && github.event_name == 'schedule' && hashFiles('crashpoint-output/summary.json') != ''
        uses: actions/cache/save@v4
        with:
          path: crashpoint-output
          key: night-${{ github.run_id }}

      - uses: actions/upload-artifact@v4
        if: always()
        with:
          name: crashpoint
          path: |
            crashpoint-output/report.html
            crashpoint-output/summary.json
            crashpoint-output/junit.xml
            crashpoint-output/findings
