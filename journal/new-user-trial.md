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
