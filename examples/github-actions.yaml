# For your library's repository: copy to .github/workflows/crashpoint.yaml, and edit `env`.
# A pull request is compared with its base. Each night runs a new seed, and continues the history of findings.
# The repository variable CRASHPOINT_URL names a release archive that the runner can download.
name: crashpoint

on:
  pull_request:
  schedule:
    - cron: "17 1 * * *"

permissions:
  contents: read

env:
  BUILD_COMMAND: mvn -B -q -DskipTests package
  BUNDLE: adapter/target/bundle # What the build lays out: see docs/adapters.md.
  MERGE_CONFIG: crashpoint/merge-check.yaml
  NIGHTLY_CONFIG: crashpoint/nightly.yaml
  NIGHTLY_RUNS: 50000 # Four cores make these in 150 minutes if a run takes up to 0.7 CPU seconds.

jobs:
  check:
    runs-on: ubuntu-latest
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
        with: {fetch-depth: 2} # A pull request is checked out as a merge, whose first parent is the base.
      - uses: actions/setup-java@v4
        with: {distribution: temurin, java-version: 17, cache: maven}

      - name: Install Crashpoint
        env:
          CRASHPOINT_URL: ${{ vars.CRASHPOINT_URL }}
        run: |
          set -o pipefail
          mkdir "$RUNNER_TEMP/crashpoint"
          curl -fsSL "$CRASHPOINT_URL" | tar -xz --strip-components 1 -C "$RUNNER_TEMP/crashpoint"
          mkdir -p ~/.m2 && cp -R "$RUNNER_TEMP/crashpoint/repository" ~/.m2 # The adapter API.
          echo "$RUNNER_TEMP/crashpoint/bin" >>"$GITHUB_PATH"

      - name: Build the library and its adapter
        run: bash -c "$BUILD_COMMAND"

      - name: Restore the previous night
        uses: actions/cache/restore@v4
        with:
          path: crashpoint-output
          key: night-${{ github.run_id }}-${{ github.run_attempt }}
          restore-keys: night-

      # The previous night moves away, so that it is never uploaded as this report.
      - name: Use it as the baseline
        run: |
          if [[ -d crashpoint-output ]]; then
            mv crashpoint-output "$RUNNER_TEMP/baseline"
            echo "BASELINE=$RUNNER_TEMP/baseline" >>"$GITHUB_ENV"
          fi

      # Exit status 4 means that the base has every finding too.
      - name: Merge check
        id: gate
        if: github.event_name == 'pull_request'
        run: |
          git worktree add --detach "$RUNNER_TEMP/base" HEAD^1
          (cd "$RUNNER_TEMP/base" && bash -c "$BUILD_COMMAND")
          crashpoint check "$MERGE_CONFIG" --target "$BUNDLE" --against "$RUNNER_TEMP/base/$BUNDLE" \
            ${BASELINE:+--baseline "$BASELINE"} || test $? -eq 4

      # With a fleet, add --coordinator URL and remove --runs.
      - name: Nightly check
        id: night
        if: github.event_name == 'schedule'
        run: |
          crashpoint check "$NIGHTLY_CONFIG" --target "$BUNDLE" --seed "$(date -u +%Y%m%d)" \
            --runs "$NIGHTLY_RUNS" --time-limit 150m ${BASELINE:+--baseline "$BASELINE"}

      # A night with findings fails, and is the baseline that matters most.
      - name: Save this night
        if: always() && steps.night.outcome != 'skipped' && hashFiles('crashpoint-output/summary.json') != ''
        uses: actions/cache/save@v4
        with:
          path: crashpoint-output
          key: night-${{ github.run_id }}-${{ github.run_attempt }}

      - uses: actions/upload-artifact@v4
        if: always() && (steps.gate.outcome != 'skipped' || steps.night.outcome != 'skipped')
        with:
          name: crashpoint
          path: |
            crashpoint-output/report.html
            crashpoint-output/summary.json
            crashpoint-output/junit.xml
            crashpoint-output/findings
