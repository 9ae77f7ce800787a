# With two adapter jars, their names decided which target ran

- State: fixed
- Found by: an independent model tester
- Test: `TargetBundleTest.selectsTheTargetThatVariesTheOtherWhateverTheNamesOfTheirJars`

## Symptom

A team's `ForwardingTarget` was silently ignored if its jar's name sorted after that of the base adapter.

## Cause

The first service file on the class path counted.

## Fix

The target to which no other declaring jar refers runs. If that leaves several, the bundle is refused. A jar without classes, such as the one that JUnit generates, overrides this.
