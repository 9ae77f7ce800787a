# A fleet refuses a jar or an output file of over 64 MiB

- State: fixed
- Found by: the project's own list of limits
- Test: `LargeRequestTest.storesFileBeyondRequestLimitForAsLongAsItsCampaign`

## Symptom

A library with such a jar could not be checked on a fleet, and such a report failed its campaign.

## Cause

Each file was one request and one value of the ledger.

## Fix

A larger file is stored as parts of 32 MiB, which the coordinator joins under the hash of their content, and streams to readers.
A [large merge result](many-findings-exceed-merge-result.md) has parts too.
