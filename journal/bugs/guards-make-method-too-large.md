# Rewriting makes a large method exceed 64 KiB

- State: fixed
- Found by: an independent model tester
- Test: `LargeMethodTest`

## Symptom

A method with 6,000 calls of `StringBuilder.append(Object)`, or 6,500 of `AtomicIntegerArray.set`, gives an error. It passes with 0.3.0.

## Cause

`ThreadRewriter.guardStringBuffers` and `PreemptionRewriter.markPolls` add bytes to each call, also in a method that then becomes too large.

## Fix

`ClassRewriter` rewrites the class again, without the string guards and the loop marks in the method that was too large.
Stores into a `ByteBuffer` had grown too. In such a class they report no range, so a mapped store that changes no byte dirties no page.
All three are as in 0.3.0.
