package io.crashpoint.scenario.step;

/** A fault that is injected just before the storage call at {@code address} takes effect. */
public record Fault(CallAddress address, FaultEffect effect) {}
