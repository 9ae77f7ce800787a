# The deadline of a verdict

## The problem

A night's verdict is due two minutes after its limit. A campaign waited for any run that still made storage calls, for up to three attempts of ten minutes.
In a night on 496 workers, runs of over 30 s took 11.5% of all run time. So dozens of workers were in one at the limit, although only one run in a thousand is that slow.
A fleet never stopped a shrinking, whose longest took 248 s. The repetitions that check determinism started only once everything else had ended.

## A run that is in progress at the deadline

| Option | Result |
|---|---|
| Wait | The former behaviour. [Shorter runs](long-tail.md) make it rarer, but a library decides what a run costs |
| Drop it, like a run that never started | Not built. The slow runs are the livelocks, so a hang could give a green night |
| Carry it to the next night | Not built. Tonight would still be green, and a merge check has no next night |
| An `error` with its seed | Chosen. It is never a pass, and `replay` decides it |

That alone would put errors into every large night, since some legal runs take minutes: those with snapshots of 4 GiB, and the first ones of a new JVM.
So an open-ended search starts no run in the last fifth of its limit beyond ten minutes, and at most in the last five minutes. That costs a night of six hours 1.4%,
and gives its last runs six minutes. The canary and the repetitions use that time.

A short campaign has no reserve, so a legal run of minutes [can be an error](bugs/slow-correct-run-outlasts-time-limit.md) there.
Counting a short limit as four minutes avoided that, but [broke the deadline](bugs/short-time-limit-has-no-deadline.md).

## One policy

`TaskDeadline` decides for one process and for a fleet. A host only supplies the campaign's clock: the ledger sends it with each response.
The fleet's older way to end a run kills the JVM, and then repeats the task's earlier runs. It remains for a frozen executor, but cannot keep a deadline.
Now the task itself abandons the run and returns the others.

An abandoned thread would keep its core for minutes, and a worker has only one. `RunProgress` is called between two actions of the simulation, and throws there.
It also tells the fleet that a probe or a replay advances, which only their starts did before.

| Task | At its deadline |
|---|---|
| A search | The run is an error. A late result of an earlier attempt still adds its findings |
| A refinement | The finding stays as briefly shrunk, without an error |
| A first shrinking, or a confirmation | An error names the violation's seed. Reporting an unconfirmed finding would break the promise that each one replays |
| A repetition | The check is inconclusive. Each task repeats one run, so that all threads share them |
| A rerun | A failed check, and the finding stays in the baseline. Reruns start at half of an open-ended limit, so that they seldom reach it |
| An included file, or the canary | The check is inconclusive. They start with the reruns |
| A comparison, or a search of the old build | The finding is undecided |

## Result

A campaign with a limit of four minutes had one run of 2,000 hours of virtual time. Its verdict, an `error` with that seed, came after 314 s in one process,
and after 315 s on a fleet of one worker, including the start. The other 2,548 and 2,649 runs were counted.

## Lost workers

A repeated or late task has [the same deadline](bugs/late-fleet-tasks-miss-the-deadline.md). The campaign's clock stands still while no worker executes a task, so an outage still delays the verdict.
