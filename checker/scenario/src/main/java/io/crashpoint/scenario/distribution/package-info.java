/** How often the generator draws each kind of run, fault and size. */
@NullMarked
package io.crashpoint.scenario.distribution;

import org.jspecify.annotations.NullMarked;
