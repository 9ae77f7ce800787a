# The mechanism of a stall

## The problem

Most liveness bugs end as "the node did not apply a saved write" or "the cluster saved no write". Four held-out Ratis bugs merged into one or two such
findings. A stall of a threaded target named its newest exception, which alternates between runs, and dropped the problem. A stall of `raft` named nothing.

## The choice

A stall's site is now "PROBLEM: MECHANISM". Evidence from threads comes first, because it names a method. Of repeated exceptions the most frequent counts,
of uncaught ones the first. Two kinds are new: the first unchecked exception since the node's last apply, which a worker loop typically catches before it
gives up, and a wait for a future that began since then. Otherwise the messages of the second half of the wait decide. The network stores only the last time of
each kind on each link, which costs one store a message.

Rejected: counts or indexes in the mechanism, which shrinking changes. Wrong guess: that the exchange helps for every problem. For a pending request it
gave "appends are accepted", which is incidental, so only stalls of a write or a catch-up get it.

## Result

Of 37 catalogue mutants whose names suggest a stall or a refusal, one seed each, 15 ended with one of the four general problems. They had 10 different signatures:

| Mechanism | Mutants |
|---|---|
| pre-vote requests are rejected | 5, under two problems |
| a snapshot transfer never succeeds | 3 |
| the leader sends only heartbeats | 2, under two problems |
| appends are rejected; appends are accepted; heartbeats are unanswered; the leader sends nothing; an accepted snapshot is sent again | 1 each |

Four election bugs shared one signature, and another had two, with and without pre-vote. Only the nodes with the newest log count now, and votes and pre-votes
have one name. Those four then gave four signatures. Three bugs still share a failing transfer, because messages do not carry offsets. The four Ratis bugs were not measured here.
