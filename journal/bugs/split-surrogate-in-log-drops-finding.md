# A cut emoji in a log line removed a finding

- State: fixed
- Found by: an independent model tester
- Test: `FleetTaskRunnerIT.anOutputWithAnUnpairedSurrogateIsEncoded`

## Symptom

A fleet reported an error where one process reported a finding.

## Cause

`LibraryLog` cut a line inside a surrogate pair, and Smile refused to encode the evidence.

## Fix

`LibraryLog` replaces an unpaired surrogate, so both kinds of campaign write the same log. Both Smile codecs encode any other such
character as U+FFFD.
