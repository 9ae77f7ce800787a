# A fleet dropped `-D` options such as `-Dfile.sync=false`

- State: fixed
- Found by: an independent model tester
- Test: `MissingEvidenceIT.aReplayCommandRepeatsAPropertyWhosePrefixTheJdkAlsoUses`

## Symptom

A check that failed locally passed on a fleet, and the replay command lacked the option.

## Cause

Every name under `file.`, `http.`, `user.` and similar prefixes counted as an option of the JDK.

## Fix

Under those prefixes, only the JDK's own names do. Names under `java.`, `javax.`, `jdk.`, `sun.` and `com.sun.` are still not sent, as the manual now says.
