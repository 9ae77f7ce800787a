# Hashes that a verdict rests on

## The problem

A night of 2.9 million runs reported `wrong-apply` on the good library. The run had a burst of 70,000 refused writes, and one of them had the
length and CRC-32C of an applied command. `RefusalRules` was the only rule in which equal hashes are evidence of a bug. It compares every refused
command with every applied one, so its rate is quadratic: two bursts of 70,000, with about 16 lengths, have 7e4 x 7e4 / 16 / 2^32 = 0.07
colliding pairs in one run. Every other rule alarms when hashes differ, which a collision cannot cause.

## Options

| Option | Result |
|---|---|
| A 64-bit hash | Not built. Snapshots of `raft-server` store a digest that folds these hashes, so upgraded and old nodes would disagree. It would also leave a rate: 3e-10 for such a run |
| Clients redraw a command whose hash is taken | Not built. It helps neither stored traces nor those of real clusters |
| Count the calls of each hash | Chosen. An apply is wrong only if every call with its hash was refused. The format is unchanged, and the rate is zero |

In a trace without a total order, the second call may be read after the apply, so the violation waits for the end of the trace. If that call lies in a
gap, the rule still relies on the format's promise that no other call has a refused command. `raft-server` records no refusals.

## The other hashes

`docs/rules.md` has the table. The figures for misses assume that each of 1e10 runs contains exactly one wrong value: 1e10 / 2^32 = 2.3 and
1e10 / 2^64 = 5e-10. A run compares about 17 probes with 8 cached fingerprints each: 1.4e12 / 2^64 = 7e-8. These are computed, not measured.

One sibling: a fault's address compares file roles by a 16-bit hash. Among 20 roles, 190 / 65,536 = 0.3% of libraries have a collision, and there a
fault chosen at one call would replay at another. Roles with one hash now share their call counters, so an address stays unique.

## What a collision can hide

No hash collision can report a correct library, but one can hide a wrong value. The last column assumes 10^10 runs.

| Hash | Bits | Effect of a collision | Expected |
|---|---|---|---|
| A command: its length and CRC-32C | 32 at equal length | A wrong command at one index goes unnoticed in that run | 1 in 4 x 10^9 wrong commands: 2 runs, if all runs had the bug |
| | | None on refusals: an applied command is wrong only if every call with its hash was refused | |
| A state machine's digest; a snapshot's padding | 64 | A wrong state goes unnoticed in that run | 5 x 10^-10 runs |
| A snapshot's header: CRC-32C | 32 | A damaged header goes unnoticed in that run | 2 runs, if all runs had the bug |
| A file's role, in a fault's address | 16 | None: such roles number their calls together | |
| A disk's fingerprint | 64 | A probe is skipped. Only a real run reports a violation | 10^-7 probes |
| A trace's digest | 64 | A replay that differs counts as equal | 5 x 10^-10 runs |
