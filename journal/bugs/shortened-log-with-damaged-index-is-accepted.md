# A log that lost whole records goes unnoticed if the index is damaged too

- State: open
- Found by: a code review
- Test: `known-bugs/shortened-log-with-damaged-index-is-accepted/repro`

## Symptom

The last of several segments is deleted, and `acknowledged-index` is damaged. The node starts, and an only voter loses acknowledged writes.
By the code, the same holds for a segment that is cut between two records, and for a deleted index.

## Cause

The files equal those after a power loss that tore the index, or those of a release without the index. The node must start from both.

## Fix

None in this format. An index with two slots that are written in turn would stay readable after a torn write, so an unreadable one would prove damage.
