# Rewriting makes a large method exceed 64 KiB

- State: open
- Found by: an independent model tester
- Test: `known-bugs/guards-make-method-too-large/repro`

## Symptom

A method with 6,000 calls of `StringBuilder.append(Object)`, or 6,500 of `AtomicIntegerArray.set`, gives an error. It passes with 0.3.0.

## Cause

`ThreadRewriter.guardStringBuffers` and `PreemptionRewriter.markPolls` add bytes to each call, also in a method that then becomes too large.

## Fix

None was tried yet.
