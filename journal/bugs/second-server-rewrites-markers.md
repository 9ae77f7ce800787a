# A second server on the same node directory wrote to it before it was refused

- State: fixed
- Found by: an independent tester of the Raft library, by reading
- Test: `SharedNodeDirectoryIT`

## Symptom

Started through another `--data` path, it renewed the copy markers beside the running server. Whichever notices the other's write exits with "marker-state was replaced".

## Cause

The server's lock was in the `--data` directory, and the library locks the node directory only after the markers are written.

## Fix

The server also locks `server-lock` in the node directory, before it reads any file there.
