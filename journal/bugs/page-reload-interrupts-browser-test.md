# A page's reload interrupted the browser test

- State: fixed
- Found by: CI
- Test: `report/src/test/browser/fleet.test.js`

## Symptom

Once, `page.goto` failed with "interrupted by another navigation".

## Cause

The pages of a running fleet reload themselves every 5 seconds. That reload raced with the test's next navigation.

## Fix

The test cancels the reloads that a page starts itself, and asserts that the list requests one.
