/** Client processes, which call servers through their real client library. */
@NullMarked
package io.crashpoint.simulator.client;

import org.jspecify.annotations.NullMarked;
