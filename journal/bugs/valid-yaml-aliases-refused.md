# A file with more than 50 aliases was refused

- State: fixed
- Found by: an independent model tester
- Test: `YamlAliasTest`

## Symptom

Forty profiles with two aliases each were "invalid YAML". So was an alias of steps that held another.

## Cause

SnakeYAML's default limit was kept, and lists of steps were flattened by one level.

## Fix

The expanded size is bounded instead, at 2,000,000 values, and lists are flattened to 12 levels.
