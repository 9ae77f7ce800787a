# A signal to all processes of a worker failed its tasks

- State: fixed
- Found by: an independent model tester
- Test: `FleetTest.executorIgnoresStopSignalsAndMayPrintToStandardOutput`, `WorkerFailureTest.countsNoAttemptOfWorkerThatLeaves`

## Symptom

After three restarts by systemd or Ctrl-C, a task was an error with exit status 143.

## Cause

The executor JVM exited at the signal, and the worker blamed its tasks.

## Fix

A shell starts the executor with SIGHUP, SIGINT and SIGTERM ignored. The JVM keeps that, and so do the JVMs that confirm findings.
It still ends when its worker does. A lease that a stopping worker returns uses no attempt.

`KillMode=mixed` would miss Ctrl-C, and excusing status 143 would repeat a target's own `exit(143)` for ever.
