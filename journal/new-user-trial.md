# A new user's trial

## The problem

Every adapter had been written with the checker's source at hand, so nothing showed that the manual suffices. A model that had
not seen the source got the release archive of 55dc0c9, Javadoc generated from `target-api` and `trace`, and Ratis's source. It
wrote a first-level adapter and followed the manual through a bug's life. The times are single measurements on two cores of an
overloaded machine.

## The adapter

The first version passed `verify-target` as soon as it had `threads=simulated`, which the escape message asked for; the snapshot
checks were `uncovered`. With those covered it had 374 lines. Implementing Ratis's RPC interface as a dynamic proxy, in place of
eleven methods, and merging two files gave 299, with imports and comments: `examples/ratis-adapter`. Its Java files have not
changed since the source was opened.

## The steps

| Step | With 55dc0c9 |
|---|---|
| Find a bug | The unsynced snapshot, in the first run |
| Mute it, and see a second as new | Failed: the same bug came back as `new` under another id |
| Bisect eight commits, of which the sixth deletes the log's `force` | The sixth, in 101 s. The finding came from a script of four steps |
| Open the output of `--disk-output` with plain Ratis | `RaftStorage` reads term 5; the snapshot has 0 bytes and a wrong MD5 |
| Replay from a copy of the output directory | The command in `report.html` gave the same digest; a bare `replay` said "unknown target" |
| 58 respellings of a configuration and a finding file | 44 gave the expected result, 13 were refused with their cause, and one was accepted and echoed as typed |

After the fixes, a script and a generated campaign gave the snapshot bug one id. With it muted, the next campaign listed it as
`ongoing`, and the crash window after the rename of `sm` as `new`.

## Stumbles

| Stumble | Change |
|---|---|
| The archive had no Javadoc and no Maven artifacts, so the first two commands of the adapter page failed | It has `docs/javadoc` and `repository/`; `.ci/adapter-example` builds from the archive |
| The default file role kept the letters of a UUID. Each run had its own id, so the shrinker rejected almost every edit: 19 steps and 826 preemptions remained, and the suspects were wrong | The default replaces UUIDs. The finding has 7 steps and faults, no preemption, and the right line first |
| A `NullPointerException` of the adapter was blamed on an unrelated exception that Ratis had caught | It names the adapter's line |
| `replay --bisect` exited with 2 for a mistyped option, which git reads as bad, and skipped every commit for a mistyped file | Both exit with 128, which aborts |
| A first-level adapter had to set `faults.voter_changes: 0` to pass a long campaign | The claim level exempts it |
| `--library` had to be repeated for seven jars | It takes a directory |
| A baseline of `bundle` was refused for `./bundle` | Paths are compared after normalization |
| A mistyped muted id was accepted in silence | The report lists each mute without a finding |
| Nothing was printed for 115 s while a finding was shrunk | A line announces the shrinking |
| `replay` did not mention the build saved beside the finding | It prints the `--target` to pass |
| The manual did not say which read-back fields are judged, that `requestSnapshot` and compaction are needed, or that a static initializer runs at every start | Five bullets under "Claim levels" |
| Every subcommand's help listed `server` and `cluster`; three errors named no remedy | Reworded |

Left as it is: shrinking and ranking one Ratis finding takes 60 to 100 s. At the first level, a missing log sync is reported where
a node applies another command, and the suspects do not name the sync.

## A run that did not replay

Once, the first run of a campaign on two threads had digest `a5d051c2fb61a7f3`, and its replay `0d7e1af9687ed617`. Fourteen more
cold starts did not repeat it.

The first guess was SLF4J, which hands out substitute loggers while another thread binds its provider. With a provider slowed to
two seconds, two parallel runs stayed correct, so that was not the cause. But five parallel runs showed a second bug: 9 of 15 had
a wrong digest or an escape, because substitute loggers share one blocking queue. `getILoggerFactory` is now synchronized: 0 of 15.

The wrong digest then served as an oracle. One `Thread.yield`, added where the first logger is created, gave exactly
`a5d051c2fb61a7f3`. `ConcurrentHashMap.initTable` yields when it loses the race for the table, as on a dependency's static map, and
a simulated yield takes virtual time. That call is now removed. The race itself was not reproduced.

Running the first run alone would also cover both, but it would stall every other thread for a whole run, and would miss a map
that is first used later.

## A second trial: Copycat

A model that had read only the manual took the release archive of 3c9901e9 and Copycat 1.2.8, which has no bundled adapter. The
server was built from its source jar, in a repository of its own. The adapter is at the first claim level. Times are single
measurements on one core with JDK 25.

| Step | First attempt | After the changes |
|---|---|---|
| Adapt | Compiled | |
| `verify-target` | An escape, then a false alarm in every run | Passes, with `openPackages=java.nio` |
| Find a bug | 17 findings in 100 runs, 108 s | |
| Mute all 12 findings of 40 runs; a new seed | Status 1: three more signatures. With those and three patterns, the next seed gave 4 | Unchanged |
| The seventh of 12 commits deletes the old snapshot before it locks the new one | Status 1 and the right suspect, but listed as `ongoing` | `new` |
| Bisect | Blamed the first commit | The seventh, in 60 s |
| Replay in another directory, with another home and JDK 17 | An escape, until `--add-opens` was passed | The same digest without options (repeated on JDK 25) |
| Open the exported disk with plain Copycat | It deletes the partial snapshot, and has no other | |

Copycat's own findings were not triaged. Some `incoherent-recovery` ones may be false: Copycat compacts single entries, and the
read-back reports each as a hole.

| Stumble | Change |
|---|---|
| Catalyst registers a serializer for `HashSet.class`. The simulated set is a subclass, so every start failed with `NotSerializableException`, which a real JVM does not throw | `getClass()` returns the JDK's class. Rewriting the class literal instead would break `field.getType() == HashSet.class` |
| Reflection on `java.nio` was called "not simulated", with advice about threads. The `--add-opens` that it needs did not travel with the finding | The key `openPackages`, which the error names. Opening more packages for all targets could change the code paths of libraries that test for access |
| `verify-target` said "no Applied event; pass each command to applyCommand" when the node had stopped | It prints the failure alone |
| A message named `simulated.java.util.concurrent.CompletableFuture` | Messages have the JDK's names |
| The new bug shared a symptom with muted ones, and took their status | Muted findings decide a group's status only if all are muted. So a rare signature of a muted bug is now `new`, which agrees with its exit status |
| The 33rd variant on a good commit broke the same rule through one of Copycat's own bugs | See below |
| Signatures named `FileBytes.writeInt` and its siblings, and so did all three frames of each call | The manual says to put such a jar in `dependencies/` |
| A start that failed in a future showed only as a stall. The manual did not cover a lazily loaded snapshot | Two bullets under "Claim levels" |
| The tutorial did not say that a new seed may need a pattern | It does |

A bisection now compares the storage call of the signature, such as `delete of copycat-N-N.snapshot`, if the commit has a file with that
role. Comparing whole signatures would fail after a method is renamed, and comparing the kind of cause after a write is split.
`benchmarks/bisect/run --seed 3 --runs 300` was repeated for `torn-tail-treated-as-fatal` and `mutants/unseen/[a-d]*`: 8 of 9 histories,
and one campaign without a finding. The miss, `complete-temporary-snapshot-promoted`, is a leak, whose signature names no call. Its
finding kept 105 steps, so only about 12 of 113 variants passed on a good commit. An earlier run of `[a-h]*` had found 14 of 14.

Left as it is: Java serialization writes the simulated class names, and the method of a signature is still a wrapper's if that
is in the library's own jar.

## Release 0.5.0

A model tester followed the manual in the unpacked release of commit 5e01b53f, on JDK 25. Nothing blocked a task. It had read parts of the checker's source by then.

| Task | Result |
|---|---|
| Adapt a library | `examples/ratis-adapter` builds against the release's repository, passes `verify-target`, and finds its unsynced snapshot. The tester's own adapter was [a server's](client-histories.md#berkeley-db-je) |
| Gate a merge | `merge-check.yaml` with 300 runs gives status 1 and `introduced` for a mutant, and status 0 for `legal/leader-syncs-before-sending` |
| Check a RocksDB state | The example fails in its first run. With its patch, 200 runs pass and the finding is `fixed` |
| Explain a finding | Within a minute, `explain` wrote the page of that finding. Its suspects were constructors of the library, although the bug is an option of the workload |
| Run a replicated fleet | Three coordinators from `fleet init` and one worker ran on loopback with TLS, without systemd. One coordinator was stopped during a campaign, and returned with an empty directory. The campaign passed, its audit was clean, and `fleet init --from` accepted a backup |
