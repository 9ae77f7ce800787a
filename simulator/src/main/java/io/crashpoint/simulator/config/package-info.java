/** The YAML format of campaigns, scripted scenarios and findings. */
@NullMarked
package io.crashpoint.simulator.config;

import org.jspecify.annotations.NullMarked;
