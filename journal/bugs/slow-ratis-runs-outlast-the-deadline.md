# A few runs of Ratis take minutes, and can outlast a night's deadline

- State: open
- Found by: [the third night](../third-night.md#what-stands-in-the-way)
- Test: none. The runs take minutes, and no test asserts a speed

## Symptom

About two runs in a million take over three minutes: 311, 251 and 192 s in that night. One that starts near the end of the search outlasts the deadline, and is an error.
The estimate from these three is an error in one such night of five.

## Cause

Not established. A few stacks show one run in a log appender's loop of clock reads, and another in Ratis's log and file calls. Neither had ended after 360 CPU seconds of a cold replay.

## Fix

None. A longer `--time-limit` leaves the last runs more time: six hours leave 360 s.
