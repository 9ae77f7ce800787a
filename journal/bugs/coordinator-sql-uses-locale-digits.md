# A coordinator in an Arabic locale finished no campaign

- State: fixed
- Found by: an independent model tester
- Test: `config/checkstyle.xml`

## Symptom

The coordinator logged `no such column`, with an Arabic digit as the name.

## Cause

`%d` formats with the default locale's digits. The same held for 21 other messages, some of which enter traces.

## Fix

They use `%s`. Checkstyle refuses `%d` and `%f` in a format without a locale.
