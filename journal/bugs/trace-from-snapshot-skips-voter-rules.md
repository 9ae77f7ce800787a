# A trace that began at a snapshot was checked against no quorum or voter rule

- State: fixed
- Found by: an independent model tester
- Test: `TraceStartTest`

## Symptom

With the first incarnations cut off, a write on one node, a leader without votes, and wrong recovered voters or data all passed.

## Cause

An entry's voters and state derived only from recorded entries before it. They stayed unknown, and each rule skipped an unknown
value.

## Fix

After the first pass, an entry without derived voters or state takes those of the first snapshot or recovery at it. Adopting them
during that pass would blame good nodes for a wrong snapshot that the log can refute. If two claims disagree and no log decides,
either node may be named.
