# Clients that paused inside the request line blocked the others

- State: fixed
- Found by: an independent model tester
- Test: `MemoryLimitIT.servesLargePutBesideClientsThatPauseInRequestLine`

## Symptom

With a heap of 256 MiB, 26 clients that paused in a long request line made every large request fail with 503.
1,024 that paused in a short one made every request fail. They needed no token.

## Cause

A connection kept its share of both limits until the timeout of 120 s.

## Fix

A large request that stalls for 2 s gets 503 if another one waits. At the connection limit, a new connection evicts the oldest that has not sent the token.
