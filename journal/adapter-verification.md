# Testing an adapter

## Problem

An adapter can be wrong in two ways. It can omit a claim that a rule needs, which gives false alarms with
a message about the library. Or it can omit something that no rule needs (snapshots that never start, a
store with no crash point), which gives a green campaign that tested nothing.

## Options

| Option | Result |
|---|---|
| Run a small campaign and show its violations | Rejected by reasoning: it blames the library for the first kind, and cannot see the second |
| One scenario for each step: start, election, writes | Built first. Every scenario ends by committing a write, so an adapter without `LogDurable` failed "start" with `acknowledged-before-durable` |
| **One scenario for each feature, with its events in causal order** | The first missing event is named, with the violation as context |

A feature that never starts is `uncovered`, not `failed`: the example library has no snapshots, and is
still worth checking.

Determinism is checked in one JVM: the second pass uses a fresh class loader and the reverse order of
seeds, so state that leaks between runs differs. Differences between JVMs are left to `check`, which
replays each finding in a new process. `CrashpointTest` has six faulty adapters, and each fails the intended check.

## JUnit

A debugger needs the run in the test's JVM, and an IDE gives class directories, not jars. The extension
packs those into temporary jars and uses the same rewriting loader as the command, which keeps line
numbers. Loading the library from the test's own loader would be simpler, but it would lose
interception and the loop budget, so a finding would not replay.
