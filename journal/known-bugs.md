# Searching past a frequent bug without a mask

## Problem

A mask leaves out the fault that a bug needs. A bug that needs no fault has none. On an unseen library, one such bug ended 60 of 100 runs.

## Options

| Option | Result |
|---|---|
| Let the run continue after a known violation | Not built. The model cannot judge a cluster whose promises are already broken |
| Avoid the settings that the shrunk finding keeps | Not built. Shrinking ends at no fixed point of the search, so a run count would no longer determine the results |
| Avoid what the finding's eight shortest examples share | Not built. Eight runs cannot tell a trait of 60% of the scenarios from chance, and a wrong choice would stay |
| Avoid what all of its runs share | Built first, and it failed its own test: 63 of 100 runs against 62. In 4 of 49 runs a `reconfigure` step had set the faulty value, and one such run empties the intersection |
| **Count traits, and avoid the one with the clearest association** | 32 of 100 runs in the same test without those steps, where two thirds have the value. With them, 50 against 62. In 2,000 synthetic runs, 20% against 59% |

A trait is a setting's value or a kind of step. Only the choice of seeds changes, so every seed replays as before.
The finding's share of all runs decides whether the trait is avoided. So the steering stops by itself when the share has fallen, and starts again when it rises.

It leaves the default campaigns of Ratis, SOFAJRaft and Kafka mostly alone: their most frequent maskless bugs end 7.5% of the runs or fewer, and the threshold is 10%.

## Masks after one run

A finding used to need two runs before its masks applied. With one, the tuning half of the [real bugs](real-bugs.md) took 0.94 of the time, in seven seeds.
That is within the noise, but no library got slower, and the second run had only repeated an attribution.
