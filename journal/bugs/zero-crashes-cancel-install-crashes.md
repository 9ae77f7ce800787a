# `faults.crashes: 0` cancelled `faults.install_crash_percent`

- State: fixed
- Found by: an independent tester
- Test: `GivenSettingsTest.installCrashesNeedNoUniformCrashes`

## Symptom

A profile that asked only for crashes in installs passed a library that such a crash breaks.

## Cause

With a count of 0, the generator dropped every crash step, whichever setting had asked for it.

## Fix

The crashes of `faults.install_crash_percent` stay. A full-size run also keeps the one crash that its definition needs;
docs/search.md states both.
