/** What the commands that run a group of processes share: tokens, ports and supervision. */
@NullMarked
package io.crashpoint.launcher;

import org.jspecify.annotations.NullMarked;
