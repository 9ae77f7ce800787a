# A store member did not restart to clone

- State: fixed
- Found by: CI
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

On a heavily loaded machine, a suspect member logged "restarting to clone", and its server shut down. It then logged nothing for almost three minutes.
The other two members kept running as the primary and its standby.

## Cause

Patroni's SIGTERM handler raises `SystemExit` wherever the main thread is. Under load, that is often in `Condition.notify`, right after a
log call has woken the logger's thread. The woken waiter then stays in the list, and takes the next notification. If that one is the
request to end, the thread sleeps on, and `PatroniLogger.shutdown` joins it for ever. `run-patroni` waited for Patroni without a timeout.

Patroni's daemon class, logging every millisecond on two overloaded cores, hung in 15 of 1,241 stops, each time in that `join`.
The failed test left no thread dump, but its log fits: Patroni's last record directly follows "restarting to clone".

## Fix

`patroni_main.py` logs one record before it stops the logger, which uses up a stale waiter.

The same exception can leak any other lock. So `run-patroni` kills Patroni and its children 20 s after SIGTERM, when its leader lock has expired anyway.
It then stops PostgreSQL itself, with timeouts, and saves no checksum, because a clone or a rewind may be incomplete.
The cost: a copy of a member whose shutdown took over 20 s is suspect. The limit was 10 s under `fleet up` already, and 90 s under systemd.

Every query and request of the other scripts has a timeout. `run-postgres` repeats its signal until PostgreSQL ends, and its supervisor bounds that wait.
