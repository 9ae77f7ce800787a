# A jar that took over 60 s never arrived

- State: fixed
- Found by: an independent model tester
- Test: `HttpTransferTest.outlastsTimeoutWhileBytesArrive`

## Symptom

Below 1 MB/s, the download of a 61 MB jar restarted each minute.

## Cause

The timeout covered the whole transfer.

## Fix

Every request times the gaps in its upload and download. A paused coordinator is noticed within the same timeouts, or sooner.
