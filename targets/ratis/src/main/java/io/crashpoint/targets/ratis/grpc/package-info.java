/**
 * A transport for gRPC's channels and servers on the simulated network, in place of Netty. Ratis's
 * gRPC module and gRPC's stubs run on it unmodified.
 */
@NullMarked
package io.crashpoint.targets.ratis.grpc;

import org.jspecify.annotations.NullMarked;
