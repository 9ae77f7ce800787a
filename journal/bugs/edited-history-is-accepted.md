# A wrongly edited history was accepted

- State: fixed
- Found by: an independent model tester
- Test: `HistoryFileTest.refusesAWrongEdit`

## Symptom

`history.json` could have a null, a repeated key or finding, text after its end, or nights out of order, and no error followed at the start.

## Cause

The reader checked only for missing keys. Later code uses those values without a check, and keeps one of two equal ids.

## Fix

Each of these is refused before the first run, with the name of the file.
