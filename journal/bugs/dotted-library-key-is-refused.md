# A library setting was refused as a dotted key

- State: fixed
- Found by: an independent model tester
- Test: `ConfigReaderTest.aLibrarySettingMayHaveADottedKey`

## Symptom

`library.retained_entries: 4` was an unknown key.

## Cause

The reader knew `library` only as a whole key.

## Fix

It flattens `library` like any other section.
