# One damaged file stops the restore of a whole ledger

- State: fixed
- Found by: an independent model tester
- Test: `LostFilesTest`

## Symptom

Two of three disks are lost, and one file on the third is damaged. `fleet init --from` failed with "the content of the file ... does not have that hash",
even if no row named that file.

## Cause

The [check for lost files](restore-without-file-is-never-ready.md) compared only names, and the copy that followed failed on any damage.

## Fix

The restore first copies the intact files, and then omits the campaigns that name any other. It warns of each.
