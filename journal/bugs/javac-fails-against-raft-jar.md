# `javac` failed with the library's jar on the class path

- State: fixed
- Found by: an independent model tester
- Test: `ClassPathTest.javacFindsNoSourcesOfTheLibrary`

## Symptom

Compiling a user of `RaftNode` gave 46 errors inside the jar.

## Cause

The jar held its sources beside the classes, for reports. With equal timestamps `javac` compiled them, and they need JSpecify.

## Fix

The sources are under `META-INF/sources`, also in the jars of mutants, and reports look there too.
