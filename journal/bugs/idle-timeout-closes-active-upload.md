# The idle timeout closes a connection during an upload

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.restartsTimeoutWhenUploadBegins`

## Symptom

After 117 s of idle time, an upload was cut off after 3 s. A close with an unread body could also lose a 413.

## Cause

One period covered the idle time, the upload and the response.

## Fix

Each has its own period. A closing connection discards its input for up to 5 s.
