# `cluster backup` hangs for ever if the leader's machine fails during the download

- State: fixed
- Found by: an independent model tester
- Test: `ApiClientTest`

## Symptom

The leader lost its network in the middle of a chunk. The command printed nothing, and still ran after 600 s.

## Cause

The timeout of an `HttpRequest` ends with the response's headers. The command also counted the failed attempt against its 30 s of retries, so no timeout was followed by one.

## Fix

The timeout covers the whole exchange. An attempt counts for at most 3 s, so the next leader is asked.
