# A cached jar that could not be read was never replaced

- State: fixed
- Found by: an independent model tester
- Test: `JarCacheTest.replacesJarThatCannotBeRead`

## Symptom

If reading a cached jar failed, as on a bad sector, the worker had a fault in each campaign with that jar, also after a restart.

## Cause

The cache replaced a file with the wrong hash, but passed on an `IOException`.

## Fix

A file that cannot be read is a cache miss. It is deleted before the download is written.
