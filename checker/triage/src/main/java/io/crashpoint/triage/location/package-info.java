/** Ranks the library's methods by how likely they hold the bug of a finding. */
@NullMarked
package io.crashpoint.triage.location;

import org.jspecify.annotations.NullMarked;
