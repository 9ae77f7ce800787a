# A stack overflow skips the innermost `finally` blocks, and can leave a monitor held

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.stackOverflowRunsEveryHandlerAndReleasesEveryLock`, `stackOverflowRunsEveryCatchBlock`

## Symptom

A simulated thread recurses through `finally` or `synchronized`, and catches the `StackOverflowError`. A real JVM has then run every handler. In the sandbox, on JDK 17 with four overflows each:

| Recursion through | Before 88e14dc9 | Since then |
|---|---|---|
| `finally` | 4 to 201 blocks did not run | 6 to 267 |
| A synchronized method | The monitor stayed held twice | Once |
| A synchronized block | The JVM looped until it was killed | The monitor stayed held once |

The numbers depend on what the JVM has compiled. A library that recovers from an overflow can thus be blamed for a deadlock, and its trace can differ between executions.
A `ReentrantLock` stayed held too, a target without threads skipped `catch` blocks, and an overflow inside the scheduler left its thread suspended forever.
This was shown with a test fixture, not with a campaign.

## Cause

Each handler starts with a call of the kill guard, and a monitor is released by a call. In the innermost frames, these calls overflow again, and the new error leaves the handler.
The handler of a synchronized block covered itself, and so repeated the call forever. Commit 88e14dc9 [removed that coverage](../compilation-tiers.md#other-changes).

## Fix

Each method with a handler begins with a probe for 24 KiB of stack, and each suspension with one for 8 KiB (`StackReserve`). So the overflow comes before the first protected range, and before the scheduler changes.
A probe is a method with a large frame, whose space HotSpot tests even in compiled code. It took 4.4 ns in a microbenchmark.
The test passes on JDK 17 and 25, also with only C1 and with only C2. As on a real JVM, the depth of an overflow still depends on what is compiled.

| Rejected | Why |
|---|---|
| A reserve of 16 KiB | The first overflow still skipped 44 to 52 handlers under C1. Loading a class that a handler names probably needs more |
| A reserve of 32 KiB | A probe took 26 ns |
| Restoring the handler's coverage of itself | By argument: it brings back the endless loop, and leaves the other rows |
| Reporting each caught overflow as an escape | It would [reject correct code](caught-stack-overflow-is-escape.md) |
