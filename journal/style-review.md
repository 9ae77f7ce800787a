# Style review of the restructuring

## Problem and method

The restructuring needed a review by someone who had no part in it. This one was made by a model, on commit 6192d32, in
under four minutes. It is therefore a pattern search with spot reading, not a reading of the 25,700 lines of `explorer`,
`model`, `simulator`, `scenario`, `sandbox` and `campaign`.

## No finding

- No package has over 25 classes. Only the two packages of `examples/adapter` lack a `package-info.java`.
- A search for static fields that are not final found none. Final fields that hold mutable objects were not examined.
- `scenario` has `config`, `step`, `generation` and `seed`. Generators take the executor to stall from `drawExecutor`.
- Every class in `model.rules` mentions an invariant, except the helpers `RecoveredHistory` and `RecoveryShape`.
- No class keeps one of the private names (survey, settlement, suspect and the others).

## Fixed

- `LivenessCheck.reportStall`: the parameter `suspect` is `stalledNode`.
- `ContextFilter` no longer uses a `long[1]` as a mutable cell.
- `docs/findings.md`, K10: a vote request no longer "earns" its response.

## Left, with the reason

| Finding | Reason |
|---|---|
| `RecoveredStateStrategy` labels a random stream `"survey"` | The label seeds the stream, so a new one changes campaign digests |
| `PhaseTracker` still widens the install phase by message kinds (snapshot chunk, vote request) | Stored findings address calls by phase |
| The comment of `Branch` says "exercise" | The file was being changed |
| `Option` stores enums as ordinals: `CampaignConfig` decodes them, and `FindingRerun` passes `Strategy.RANDOM.ordinal()`. It needs typed values, as `Setting` has | Time |
| Ordinals index counters in `CampaignTotals`, `CrashChooser` and `FileRoles`, and `ContextLevel` takes a sublist by ordinal | Time; `FileRoles` runs on every storage call, so measure first |
| `Signature` is encoded as a positional `long[]` | Time |
| `ProbeEvaluator` numbers damage classes 0, 1 and 2 + size without names | Time |
| Packages differ from the design: `sandbox` has `runtime`, `random` and `ordering` but no `threads` or `coverage`; `explorer`, `model` and `simulator` have additional ones | The design permits a change with a reason; the reasons were not checked |
| A duplicate search lists 133 pairs, 111 of them by shape alone. The first eight include `InstallGenerator` with `LeaderChangeGenerator`, and `CallInstrumenter` with `LoopRewriter` | Not read |

## Not reviewed

Dead code, files with two jobs (the largest has 342 lines), verb-and-noun method names, metaphors outside the searched
list, unit test coverage, the deleted search switches, and the split of `NodeState`.
