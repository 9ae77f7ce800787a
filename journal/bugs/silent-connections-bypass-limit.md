# Connections that send nothing use up the file descriptors

- State: fixed
- Found by: an independent model tester
- Test: `NodeListenerTest`

## Symptom

The next snapshot failed with `Too many open files`, and the node exited.

## Cause

A connection was counted only after its first byte.

## Fix

At most 1,536 connections are silent, in a handshake or being refused. The oldest is closed, because refusing the newest would lock out peers.
