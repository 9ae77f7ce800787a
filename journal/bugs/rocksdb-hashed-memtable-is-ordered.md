# A scan of a hashed memtable finds keys that RocksDB misses

- State: fixed
- Found by: an independent model tester
- Test: `RefusalTest.namesTheUnsupportedFeature`, `scansAHashedMemtableIfTheOrderIsDefined`

## Symptom

With `HashLinkedListMemTableConfig`, which Alluxio uses, a scan without `total_order_seek` saw every key, so a snapshot that forgot the option passed.
In releases 8.8.1 and 10.10.1, `seekToFirst` found none of two unflushed keys, and `seek` only that of its prefix.

## Cause

The memtable factory was classed as tuning.

## Fix

Such a scan is an error that names the option, at a seek without a key or at a step from a key of another prefix.
A loop that stops at the first key of another prefix is allowed. Prefix filters can hide keys too, which remains a documented limit.
