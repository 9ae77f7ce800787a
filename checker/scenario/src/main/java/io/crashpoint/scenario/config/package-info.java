/** The YAML format of campaigns, scripted scenarios and findings. */
@NullMarked
package io.crashpoint.scenario.config;

import org.jspecify.annotations.NullMarked;
