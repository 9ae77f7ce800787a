# The default campaign lost S6, because one site took all I/O errors

- State: fixed
- Found by: [a score against release 0.4.0](../real-bugs.md#the-third-round)
- Test: `ErrorChooserTest.frequentSiteLeavesErrorsForALaterSite`

## Symptom

Release 0.4.0 found S6 on SOFAJRaft with 4 of 8 seeds, and this version with none.

## Cause

S6 needs an error late in an install. A run failed every second call of each site whose error the library survives, up to 40 errors. With the emulated RocksDB,
the most frequent such sites belong to the log and to the start. In 496 runs, 2,420 errors were chosen, and 39 of them in an install.

## Fix

Each run repeats errors at about three of the campaign's survived sites. With fewer than six, nothing changes. S6 is then found with 19 of 24 new seeds, against 7 for 0.4.0.
