# What "fixed" and "green" mean

## Fixed

A new seed that misses yesterday's bug is not a fix. Neither is a pass of the old scenario: an edit
that adds one storage call moves the crash off the window.

| Option | Outcome |
|---|---|
| Absent from tonight's campaign | Rejected: rare findings would alternate between fixed and new. |
| Its own scenario passes | Not enough. `BaselineIT` has a saved fault that passes while the next call still loses data. |
| Sweep the node's whole phase | Rejected untried: unbounded for a scenario that did not shrink, and a sweep has no I/O errors. |
| Own scenario, then 8 disk-changing calls on each side | Chosen: 12 to 59 runs for each of the three saved example findings. |

"Fixed" also needs every fault of the scenario to be injected. The price is that a fix that removes the
storage call gives `not-reproduced`, which fails nothing.

Running the catalogue against the merge check showed a limit of ids. `overlap-truncated-then-rewritten`
was reported as an ongoing case of a finding saved from `log-dropped-before-snapshot-durable`: both
lose an acknowledged entry. Putting the crash's call site into the id would split one bug into many
findings, so the id stayed, and an ongoing finding now says whether its own scenario or only another
run shows it.

## Green

- **The canary** runs the campaign's own profiles, so a configuration with its crashes switched off
  is incomplete. It runs after the campaign and not after a `--fail-fast` finding, where it would
  only delay the answer. Building it with the project was rejected: an edit to the library that
  conflicts with the patch would then break the build.
- **Required situations** were first a list. A list that suits 200,000 runs fails every trial with
  `--runs 100`, so a minimum may be a percentage, rounded down.
- **Requiring every situation** made the good library's merge check incomplete: 50,000 runs never
  reached `install-keeps-suffix`. The example exempts that one by name.

## The nightly mix

With generated steps only, and 40% of the weight on installs with aimed crashes and voter changes,
9 of 120 runs crashed a retained voter in an install across a change; the goal is a tenth. A
scripted profile with 20% of the weight raised that to 96 of 500, with half of the runs guided. Its
crash is always the 15th call of the install, and the chunk size moves that call through the
transfer, the publication and the log reset.
