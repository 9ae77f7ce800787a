# A connection stalls for ever after a one-way partition

- State: fixed
- Found by: an independent model tester
- Test: `TcpTransportTest.unacknowledgedWriteLearnsOfAPowerLossAfterAOneWayPartition`, `connectIsRefusedAfterAOneWayPartition`

## Symptom

A wrote to B while the link from B to A was cut, and B lost power. After the link healed, A waited for a reply for ever.
A connect to a closed port did the same. A correct library without timeouts of its own would stall.

## Cause

A segment counted as acknowledged when it arrived, and a lost reset is never repeated. Linux retransmits until one of the two returns.

## Fix

The sender repeats a probe while the way back is cut or the peer has lost the connection. Later bytes still pass a one-way partition at once.
