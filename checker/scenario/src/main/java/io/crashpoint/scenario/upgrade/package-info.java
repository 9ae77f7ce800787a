/** What two builds of an upgrade have in common. */
@NullMarked
package io.crashpoint.scenario.upgrade;

import org.jspecify.annotations.NullMarked;
