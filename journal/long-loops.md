# Long loops

## The problem

Whether a loop ends is undecidable, and release 0.4.0 decided it twice by a guess. A task that spent about 170 million units was `node-hung`.
A thread whose loop looked like a wait got 20,000 units for each 200 ms, so a finite loop could become `no-progress`. A loop that looked like a
computation got a processor for 2,000 million units, so a wait of that shape cost half a minute: Ratis's `StateMachineUpdater.run` reassigns one
local variable in each iteration, and took 28 s in each run that reached it. Six fixes moved the guess back and forth.

## The choice

A guess may set a loop's speed, and never a verdict. A suspicious loop gets a `LoopTrial`: it runs at processor speed within `threads.loop_budget`.
If it ends, nothing happened. If its state repeats, it is a finding. Otherwise the run is inconclusive, and names the loop.

| Question | Option | Result |
|---|---|---|
| When is a thread's loop tried? | In a separate replay, once for each finding | Not built. The campaign would have to withdraw violations that it had counted, and a seed's verdict would depend on who ran it |
| | Whenever it has been slowed for long | Not built. Every busy wait would pay for hashing the heap, and the hash would affect the schedule of runs that pass |
| | In the same run, when a wait has failed | Chosen. A repeating loop is recognized after a few hundred iterations, so each run can afford it. The shrinker's short timeouts skip it |
| How is a repetition seen? | Count the library's stores | Not built. It slows every run, and misses the JDK's stores, such as an iterator's |
| | `LiveStackFrame` | Not built. Compiled frames lack dead variables, so the result would depend on the JIT |
| | Each loop header passes its local variables on request, and they are hashed with all that they reach | Chosen. It costs one branch an iteration, which tests the sign of the existing counter |

Only iterations of one invocation are compared: each call of a finite inner loop has the same states. The whole heap is hashed only after the 64
nearest objects have repeated. Loggers, [metrics](bugs/shared-metrics-hide-a-hang.md) and class metadata are left out, because parallel runs change them. The checker's own objects, such as a file
channel, contribute their numbers but not their references.

Wrong guess: that comparing is cheap once a loop has had its samples. Each further iteration still made two map lookups, and a finite loop of
600 million iterations took 9 s. An invocation is now dropped after 100,000 iterations.

With the verdict safe, a loop that polls or only makes calls keeps its processor for 40 million units instead of 2,000 million. No guess at all
would be simpler. But 5 million calls of a cursor would then take minutes of virtual time in every run, and change what the run tests.

## A failure after a slow loop

A library may await a slowed loop with its own timeout, and then fail. Unlike a stall, that cannot be undone in the same run.

| Option | Result |
|---|---|
| A failure is inconclusive if its thread has just timed out beside a slow loop | Built for chains of handoffs, and replaced. It missed a timeout that one thread passes to another. Beside a thread that always spins, every failure of a timer would be inconclusive |
| Try each slow loop before any timeout fires | Not built. Every busy wait would pay, in runs that pass too |
| Try the loops after the failure, with time stopped | Not built. It misses a loop that has ended meanwhile, and cannot tell whether the failure needed the slowing |
| Execute the run again, and take that verdict | Not built. Any change of timing hides some real races, and stored findings would pass |
| Execute it again, and use that only as evidence | Chosen: `SlowLoopCheck` |

The second execution equals the first until the first slow loop began, gives each loop a trial after 1 ms of suspension, and ends 5 s after the time of the failure. The failure stands unless it
disappears and some loop ends by its own computation. A wait ends only at the start of a slice, which tells the two apart, provided that the trial [is not preempted](bugs/preempted-wait-makes-failure-inconclusive.md).
A shared budget let an endless loop take that of a finite one, so each loop's name now has its own.

It also stands if it recurs at processor speed with [one of 16 other seeds](bugs/slowed-loop-makes-a-race-inconclusive.md).
Otherwise the run is inconclusive, and no pass, because its trace ends in a failure.

## What it costs

- An endless loop with a counter of retries was `node-hung`, and is now inconclusive. No mutant has that shape. Kafka's hang K7 repeats its state.
- An endless loop that adds to a list gets twelve times the budget, and may fill the heap first. That is an error.
- [Native memory that is read only by bulk copies or JNI](bugs/loop-in-native-memory-is-reported-as-endless.md) is not seen. A loop that advances only there, and outlasts the suspicion,
  is still a false alarm.
- The limit of 16 million tasks without an event is gone. The work budget bounds those.
