# Explaining a finding

## Problem

An engineer has five minutes to learn why a night failed. A rule's name and a seed say that
something is wrong, but not which line to open.

## Evidence from a rerun

A campaign's runs record nothing for explanations. The shrunk scenario is run once more with an
observer that keeps a `Throwable` for each storage call and resolves only those near a fault.

| Option | Outcome |
|---|---|
| Frames in every trace | Rejected untried: line numbers would enter the trace digest, and every run would pay. |
| Run twice in `replay`: find the violation, then collect around it | Rejected: a debugger would stop at each breakpoint twice. |
| One pass with bounded buffers | Chosen. |

The first version showed the two calls around the crash. Following the manual as a new user, I
deleted the sync in `TemporaryFile` and got a report about `log/`, while the lost file was
`hard-state`, written long before. A missing sync is usually far from the crash that reveals it.
The observer now follows each file's last write through renames and prints it as `unsynced`.

The stack at the violating event is shown only for sends and claims. For a recovery or a failure it
pointed at the library's listener call, which looked like a cause and was not.

Source text comes from the library's own jar or a sources jar beside it, never from the checkout: a
mutant's line numbers differ from the checkout's, and a wrong line is worse than none.

## The page

It is rendered from totals, without scripts, under a policy that forbids them. The page of 200,000
minimal passing runs has 12 KB and loaded in 58 ms in headless Chromium. The growth plot adds a few
hundred points at most.

The diagram spaces events by order, as Lamport's diagrams do, because the calls that matter take
microseconds and elections take hundreds of milliseconds. In the first screenshots, the start-up
calls of uninvolved nodes took half of the width and the crash was squeezed against the right edge.
Storage calls are now drawn only for nodes with a fault or the violation, and the 16 events before a
fault get more space.

## The output directory

Deleting `findings/` would delete a user's notes, and with `--baseline` equal to `--output`, the
baseline. Refusing a used directory would break the second run of every default command. So inputs
are read first, earlier reports move to `previous/`, and same-named files of unknown origin move to
a directory that is never reused.

## A report for a colleague

The page's replay command held the paths of the machine that ran the campaign. The options were to name the build and leave the reader to
find it, or to copy the jars. The output directory now holds them under `builds/ID`, by content, so that a later campaign in the same directory
never moves a jar that is in use. The scenario file is a data URL, because a coordinator serves the page without its directory. The template
engine blanks an attribute value that starts with `data:`, so the prefix is in the template.

The page has no script. A diagram opens at its violation because its scroll container is right-to-left, and node names are a separate image outside it.
