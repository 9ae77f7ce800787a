# A large store was killed before it had saved its checksum

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

An only member of 80 GB was stopped and copied. The copy was refused as one of a running server.

## Cause

The [checksum](copy-across-shutdown-is-trusted.md) reads the whole directory, and `fleet up` killed its children after 10 seconds.

## Fix

`fleet up` and the systemd unit give an only member an hour to stop. A member of three keeps the short timeout: its copy without a
checksum is replaced or elected, and not refused.
