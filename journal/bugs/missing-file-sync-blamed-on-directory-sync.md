# A missing file sync was also reported as a missing directory sync

- State: fixed
- Found by: an independent model tester
- Test: `DiskModelTest.listsLostWritesOfAFileThatWasReplacedAgain`

## Symptom

A library that does not sync its temporary file got a second finding, for a directory sync that it does make.

## Cause

A loss listed a file's writes only if the file had a name before or after the crash. A trial that kept the first of two renames showed a file without its data, so the second rename looked like a cause.

## Fix

A loss also lists the writes of each file that one of its dropped operations names.
