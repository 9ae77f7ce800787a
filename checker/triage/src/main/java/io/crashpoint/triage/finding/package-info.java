/** Groups violations into findings. */
@NullMarked
package io.crashpoint.triage.finding;

import org.jspecify.annotations.NullMarked;
