# A shorter log of a later term hid a copy's missing entries from an export

- State: fixed
- Found by: a model review of the export
- Test: `MixedCopyExportTest`

## Symptom

A copy of a running node had its hard state and log from before an election, and its `acknowledged-index` from after it.
Beside a directory that ended in the new term but 20 writes earlier, `cluster export` exited with 0 and no warning, and the backup lacked those writes.

The same happened beside a deposed leader with uncommitted entries, and for a copied log whose entries the new leader had replaced.

## Cause

The export bounded the terms of the missing entries by the hard state and the log. In a copy, both can be older than the acknowledged index, which held no term.

## Fix

Version 3 of `acknowledged-index` records the entry's term. The bound is the highest term in any file, and `markLost` keeps it.
If the term is unknown, as in the files of 0.5.0, only a log that reaches the acknowledged index replaces the missing entries.
That log [may still be a deposed leader's](export-of-old-running-copy-lacks-writes.md). Of 9,632 exports of mixed copies of this release, none lacked a write.

Requiring that of every log would need no new format. It would miss the two other cases, and refuse a deposed leader whose damage loses nothing.

## Cost

A slot has 8 more bytes. A damaged directory of 0.5.0 whose uncommitted entries exceed every other log must be omitted, or its loss accepted.
