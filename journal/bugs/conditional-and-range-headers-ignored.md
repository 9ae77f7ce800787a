# The server ignored conditional and range headers on writes

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.refusesWriteWithUnsupportedHeader`

## Symptom

A `PUT` with `If-None-Match: *` overwrote a value, and a `DELETE` with a false `If-Match` deleted one.
A resumed upload with `Content-Range` replaced the value with its last part. Each got 200.

## Cause

The server read only the headers that it implements. RFC 9110 forbids a write whose precondition is false (13.1), and recommends 400 for an unsupported partial `PUT` (14.5).

## Fix

Every request but a `GET` gets 400 with one of these headers, and the error names the query forms of a condition.
So does one with `If-Unmodified-Since`. The RFC says to ignore that header on a resource without a date, but its sender expects the value to be protected.

A transfer coding other than `chunked` gets 400, and a content coding 415. Such bodies had been stored without decoding.
