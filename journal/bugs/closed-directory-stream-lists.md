# A closed directory stream still returned its entries

- State: fixed
- Found by: an independent model tester of the simulation
- Test: `DirectoryStreamTest.iteratesLazilyAsOnTheRealFileSystem`

## Symptom

A library that iterated a listing after closing it passed, but could not restart on real files.

## Cause

The iterator was that of a list, which was filtered when the stream opened.

## Fix

The iterator filters lazily, and ends once the stream is closed.
