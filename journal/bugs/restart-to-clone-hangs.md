# A store member once did not restart to clone

- State: open
- Found by: CI
- Test: none that is expected to fail; `StoreRestoreCheck.clonesMemberWithUnusableDirectory` showed it once

## Symptom

On a heavily loaded machine, a suspect member logged "restarting to clone", and its server shut down. It then logged nothing for almost three minutes.
The other two members kept running as the primary and its standby.

## Cause

Unknown. `run-patroni` waits for Patroni's exit without a timeout, so a Patroni that hangs in its shutdown would explain it.

## Fix

None was tried yet.
