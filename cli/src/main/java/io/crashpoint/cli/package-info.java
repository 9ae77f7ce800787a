/** The crashpoint command and its subcommands. */
@NullMarked
package io.crashpoint.cli;

import org.jspecify.annotations.NullMarked;
