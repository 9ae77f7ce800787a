# A report listed effects as lost that a mask had kept

- State: fixed
- Found by: a model that read sampled findings
- Test: `FindingEvidenceIT.theLostEffectsOmitWhatAMaskKeeps`

## Symptom

An intact snapshot was listed as 0 bytes long, and a kept rename as lost.

## Cause

The report computed the loss again, without the masks. It also assumed `corrupt` where the simulator had applied `linux`.

## Fix

`InjectedFault` carries the model and the kept effects with which the simulator built the disk.
