# After the manual's deployment, a restore silently replaces the tokens and the certificate

- State: fixed
- Found by: an independent model tester
- Test: `ManualProceduresIT.deploysBacksUpAndRestoresReplicatedFleet`

## Symptom

No deployed worker or submitter could use the restored coordinators.

## Cause

The manual moved `setup/coordinator` away, and `fleet init` generates whatever is missing.

## Fix

The manual copies it. `fleet init` refuses to replace a token that it has handed out, and says when a restore generates secrets.
