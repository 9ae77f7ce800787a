/** What a scenario with several consensus groups may contain. */
@NullMarked
package io.crashpoint.scenario.groups;

import org.jspecify.annotations.NullMarked;
