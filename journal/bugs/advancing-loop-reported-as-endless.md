# A loop that advances is reported as endless

- State: fixed
- Found by: an independent model tester
- Test: `LongLoopTest.loopWhoseStateChangesIsInconclusive`

## Symptom

A long loop was `node-hung` if it advanced only in one of these:

- a file's size, or a channel's position;
- the value of a `WeakHashMap`, or an object behind a `SoftReference`;
- the draws of an unseeded `Random`;
- both halves of a `long` in an array;
- the clock. A task that spins for 2 s ends on a real machine.

## Cause

The compared state omitted the disk, the random source, time and every subclass of `Reference`. Arrays and strings were hashed by
`hashCode`, whose collisions are systematic.

## Fix

The state includes a checksum of each file, the positions of open files, the random source, and the referents and subclass fields of
soft and weak references. In a task, each read of a clock changes it. Arrays and strings are hashed by content. Such loops are now
inconclusive unless they end within the budget. That includes an endless one that draws a random number, or reads a clock in a task.

The disk's fingerprint was tried first. It hashes bulk data by the identity of its write, so an endless rewrite of one byte was no longer a finding.

The state also includes the bytes of each direct buffer that the garbage collector owns. Any other may have been freed, so a loop that reaches one is never reported.
The values of a dependency's static fields cannot be compared, since parallel runs change them. Each assignment of one, and each update of a static atomic counter, changes the state instead
(`LongLoopTest.loopThatAdvancesOutsideTheComparedStateIsInconclusive`). The objects in such fields [were added later](loop-over-shared-object-is-reported-as-endless.md).
