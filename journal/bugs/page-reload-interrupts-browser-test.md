# A page's reload interrupted the browser test

- State: fixed
- Found by: CI
- Test: `report/src/test/browser/fleet.test.js`

## Symptom

Once, `page.goto` failed with "interrupted by another navigation".

## Cause

The pages of a running fleet reload themselves every 5 seconds. That reload raced with the test's next navigation.

## Fix

The tab that the test navigates cancels its reloads. That alone left real reloads untested. So other tabs are opened once,
and must follow the list and a campaign through their own reloads.
