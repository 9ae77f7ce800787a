# A configuration or trace within the size limits exhausted the heap

- State: fixed
- Found by: an independent model tester
- Test: `YamlAliasTest.refusesStepsThatManyProfilesInherit`

## Symptom

A thousand profiles that inherit 190,000 steps got no answer. A trace line or manifest of 60 MiB of empty objects ended in an `OutOfMemoryError`, and so did `check /dev/zero`.

## Cause

Inherited values were not counted, the JSON parser built a tree of any line, and the reader trusted a file's size.

## Fix

Inherited values count once for each profile. The parser refuses more tokens than the heap can hold, and a configuration is read up to its limit. A baseline's own files and the classes in a jar still have no limit.
