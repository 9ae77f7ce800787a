# A restore onto new hosts keeps a certificate that does not name them

- State: fixed
- Found by: an independent model tester
- Test: `FleetInitIT`

## Symptom

The manual goes from three coordinators to five by a restore. `fleet init` succeeded, but its certificate named only the first three hosts.
Clients and peers verify the host name, so none could reach the new coordinators. A new `--alias` was ignored in the same way.

## Cause

`fleet init` kept any existing certificate, so that workers need no change.

## Fix

It refuses a self-signed certificate, such as that of any release, that lacks a host, before it writes a replica. Replacing it unasked would disconnect every worker.
One from an authority is not checked, since each coordinator may have a different one. A leader with such a certificate [hands over](unreachable-leader-keeps-leading.md).
