/** What all parts of one run share: virtual time, the scenario and the sandbox. */
@NullMarked
package io.crashpoint.simulator.run;

import org.jspecify.annotations.NullMarked;
