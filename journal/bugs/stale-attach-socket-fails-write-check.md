# A killed JVM's attach socket failed the check for real writes

- State: fixed
- Found by: CI
- Test: `.ci/real-writes`

## Symptom

Once, the check reported that the bundled library had changed a real file. The call was the deletion of `.java_pid15051`.

## Cause

At its start, a JVM deletes the attach socket that is named after its own process id, if there is one.
Other tests kill JVMs, which leaves their sockets, and a CI run uses enough processes for their ids to repeat.

## Fix

The traced JVM runs without the attach mechanism. No further path is allowed, so the check is as strict.
To reproduce it, run the check with a private temporary directory that has such a file for every process id.
