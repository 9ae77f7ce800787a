# `keyMayExist` and `estimate-num-keys` were exact in the RocksDB emulation

- State: fixed
- Found by: an independent model tester
- Test: `DifferentialTest.keyMayExistIsInexactForUncachedKeys`, and `edgeCasesGiveTheSameResults` with `readEstimates`

## Symptom

A put-if-absent that trusts `keyMayExist` passed, and drops writes on a replica with a cold cache.

## Cause

The method was an alias of `get`.

## Fix

For half of the keys that the memtable does not decide, chosen by key and node, it answers true without a value. A first version required a flushed key on both sides. The real engine also answers true below its smallest key, since it tests no range among a few files.
