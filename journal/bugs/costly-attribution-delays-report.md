# One finding of Ratis delayed a report by five minutes

- State: not a bug
- Found by: an independent model tester
- Test: none, because the verdict is right

## Symptom

`check --target ratis --time-limit 100s` had no report after 400 s.

## Cause

A repetition on JDK 17, with two threads on shared cores, reported eight findings after 413 s. Seven took 6 to 13 CPU seconds to shrink,
and one took 211. That one kept 100 steps and 36 faults. Thread dumps showed its trials advancing, most of them in an attribution.
The budget charges an attribution as two runs, however many it makes.

## Fix

None. `--time-limit` bounds the search, and findings are shrunk after it. Charging more would shrink less.
