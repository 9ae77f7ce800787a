# A Base64 password, encoded as the manual says, breaks the coordinator or the backup

- State: fixed
- Found by: an independent model tester
- Test: `PostgresLedgerCheck.connectsAndDumpsWithPasswordThatIsEncodedAsDocumented`

## Symptom

With `+` the coordinator could not log in, and with `=` every `pg_dump` failed.

## Cause

The JDBC driver and libpq parse URLs differently, and the manual named only `%` and `&`.

## Fix

The manual encodes every character other than letters and digits.
