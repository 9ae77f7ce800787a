# The start script withdraws the earlier verdict

## Problem

A `check` that ended before it had read its configuration left the `summary.json` of the campaign before
([the bug](bugs/early-jvm-exit-keeps-old-pass.md)). Only the configuration says which files of the output directory are inputs, so the JVM could
not archive sooner. Release 0.4.0 had grown three more paths for that: an archiving "with unknown inputs", a second parse of invalid
arguments, and a second JVM in the script's exit trap. A missing Java, a failed build and SIGKILL still left the old pass. Each typing error also
evicted the report in `previous/` to a `replaced-*` directory.

## Options

| Option | Judgement |
|---|---|
| A new directory for each campaign, and links from the documented paths | It would delete about 450 lines (an estimate). But it does not fix the bug: without a JVM, nothing moves the link either. And links change what users' tools do. With `findings` as a link, `find OUT/findings -name '*.yaml'` prints nothing, and `cp -r OUT/findings saved` makes a dangling link; both were tried. A finding that is the campaign's own input would also vanish from its path |
| The same with hard links or copies at the documented paths | It needs the manifest again, to know which files may be replaced |
| The script deletes `summary.json` | It loses the baseline |
| The script renames the files that state a verdict | Chosen |

## Decision

The script renames `summary.json`, `junit.xml` and `report.html` into `superseded/`. That needs no knowledge of the inputs, since none of the three is one,
and it loses nothing. `FileManifest.locateFile` finds a file in either place, so the report stays whole and can be a baseline. The JVM
archives it as before.

Release 0.4.0 had rejected this rename, because the script has no lock and the report would be whole in neither directory. The lookup answers the second point. The lock is not
needed: a running campaign has no `summary.json`, so the script moves nothing then.

`OutputDirectoryTest` makes the same renames on the simulated disk, without a sync, and crashes at every later call.

The three failure paths are deleted. A command that is refused before it knows its inputs now leaves `previous/` alone.
