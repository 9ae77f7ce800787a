/** Ranks the library's methods by how likely they hold the bug of a finding. */
@NullMarked
package io.crashpoint.explorer.location;

import org.jspecify.annotations.NullMarked;
