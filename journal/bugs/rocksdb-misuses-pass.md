# The RocksDB emulation passes some misuses that harm the real engine

- State: open
- Found by: an independent model tester
- Test: `DifferentialTest.deletionOfFilesKeepsLiveKeysBecauseOfOpenBug` shows the first

## Symptom

These pass: a wrong range of `deleteFilesInRanges`, a `singleDelete` after several puts, and a scan that relies on keys which a prefix filter hides.
So do a range deletion with `PlainTableConfig` or a row cache, which the real engine refuses, and a closed cache or filter in the options.

## Cause

The emulation has no levels, filters or table formats.

## Fixes left to try

A named error for live keys in the range would refuse a correct program that calls `deleteFilesInRanges` before `deleteRange`.
Deleting the flushed keys of the range on some nodes would not. The others can be named errors.
