package io.crashpoint.simulator.scenario;

/** A fault that is injected just before the storage call at {@code address} takes effect. */
public record Fault(CallAddress address, FaultEffect effect) {}
