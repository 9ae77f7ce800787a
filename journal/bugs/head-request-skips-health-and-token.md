# `HEAD` requests skipped the health check and the token

- State: fixed
- Found by: an independent model tester
- Test: `CoordinatorTest.answersHeadRequestsLikeGet`

## Symptom

`HEAD /health` answered 200 while the ledger was down, and so did other routes without a token.

## Cause

Javalin answers `HEAD` for a `GET` route with an empty 200, and calls no handler.

## Fix

Every `GET` route registers its handler for `HEAD` too.
