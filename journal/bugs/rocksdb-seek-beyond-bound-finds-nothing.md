# An emulated seek beyond an iterator's bound found nothing

- State: fixed
- Found by: an independent model tester
- Test: `DifferentialTest`, with `seekOutsideBounds`, `deleteUnboundedFiles` and `parseBloomRatios`

## Symptom

The fix of [the passed misuses](rocksdb-misuses-pass.md) differed from RocksDB 7.10.2, 8.8.1 and 10.10.1 in three cases. No release had it.

- With a prefix extractor and a Bloom filter, half of the seeks to a key beyond the iterator's bound found nothing, although both bounds had one prefix. A correct program would get a false alarm.
- `memtable_prefix_bloom_size_ratio` as `.1` or `1e-1` in an options string made the open an `error`.
- `deleteFilesInRanges` with a null end deleted nothing, so that wrong range still passed.

## Cause

RocksDB moves such a seek to the bound, and filters by the bound's prefix. The emulation filtered by the key's.
The parser kept those numbers as text, which nothing had read before. A null end was compared as the lowest key.

## Fix

A seek beyond a bound is not filtered, like a seek to an end. The parser reads every decimal notation, and a null end is unbounded.

RocksDB 7.10.2 and 8.8.1 accept a `deleteRange` with a row cache, and 10.10.1 refuses it. That has [its own fix](rocksdb-row-cache-refuses-range-deletion.md).
