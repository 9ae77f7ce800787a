package io.crashpoint.sandbox.threads;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The platform threads of one simulation. Only the one that has the turn uses this object.
 *
 * <p>They can be bound to one processor. The kernel would otherwise wake each on an idle one, which
 * costs several times as much as the switch (journal/platform-thread-switches.md).
 */
final class CarrierGroup {
  /** After this time the kernel chooses the processor again, so that it can balance the load. */
  private static final long BINDING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final ThreadLocal<CarrierGroup> CURRENT =
      ThreadLocal.withInitial(CarrierGroup::new);

  private final Carrier simulationCarrier = new Carrier(Thread.currentThread());
  private @Nullable Carrier firstIdleCarrier;
  private int busyCarrierCount;
  private int cpu = CpuAffinity.ANY_CPU;
  private long bindingStartNanos;

  /** Returns the group whose simulation runs on the calling thread. */
  static CarrierGroup getCurrent() {
    return CURRENT.get();
  }

  Carrier getSimulationCarrier() {
    return simulationCarrier;
  }

  /**
   * Binds an unbound group to the processor of the simulation's thread, which must be the caller.
   */
  void bindToCurrentCpu() {
    if (cpu == CpuAffinity.ANY_CPU) {
      CpuAffinity affinity = simulationCarrier.getOwnAffinity();
      affinity.bindToCurrentCpu();
      cpu = affinity.getCpu();
      bindingStartNanos = System.nanoTime();
    }
  }

  /** Binds {@code carrier}, whose thread must be the caller, to the processor of the group. */
  void bindCarrier(Carrier carrier) {
    carrier.getOwnAffinity().setCpu(cpu);
  }

  Carrier acquireCarrier() {
    Carrier carrier = firstIdleCarrier;
    if (carrier == null) {
      carrier = Carrier.acquireCarrier();
    } else {
      firstIdleCarrier = carrier.nextIdleCarrier;
    }
    busyCarrierCount++;
    return carrier;
  }

  /** Allocates nothing, so that a lack of memory cannot keep a carrier from passing the turn. */
  void releaseCarrier(Carrier carrier) {
    carrier.nextIdleCarrier = firstIdleCarrier;
    firstIdleCarrier = carrier;
    busyCarrierCount--;
  }

  void passTurn(Carrier carrier) {
    carrier.grantTurn(cpu);
  }

  /** Passes the turn to the simulation's thread, which is never left bound after its run. */
  void returnTurn() {
    if (busyCarrierCount == 0 || System.nanoTime() - bindingStartNanos > BINDING_NANOS) {
      cpu = CpuAffinity.ANY_CPU;
    }
    passTurn(simulationCarrier);
  }

  /**
   * Returns the carriers to the pool once none is in use; the result is their CPU time in
   * nanoseconds.
   */
  long returnIdleCarriers() {
    long cpuNanos = 0;
    while (busyCarrierCount == 0 && firstIdleCarrier != null) {
      Carrier carrier = firstIdleCarrier;
      firstIdleCarrier = carrier.nextIdleCarrier;
      cpuNanos += carrier.returnToPool();
    }
    return cpuNanos;
  }
}
