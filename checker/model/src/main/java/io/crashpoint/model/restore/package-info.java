/** The rules for a backup, and for the cluster that a restore creates from it. */
@NullMarked
package io.crashpoint.model.restore;

import org.jspecify.annotations.NullMarked;
