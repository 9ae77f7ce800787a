# A compare-and-set writes on a mismatch if its URL has `+` or `#`

- State: fixed
- Found by: an independent model tester
- Test: `HttpApiIT.refusesAmbiguousTargetsAndOversizedExpectedValue`

## Symptom

`?expected=a+b` matched `a b`. At the leader, `user#7?absent=true` overwrote `user`, while a follower took it for the key `user#7`.

## Cause

Netty decodes a query as an HTML form and stops at `#`. A follower escaped `#` before it forwarded.

## Fix

Both get 400, with the encoding to use. Reading `+` as a plus sign would give form encoders the same wrong answer.
Their users must write `%20` for a space.
