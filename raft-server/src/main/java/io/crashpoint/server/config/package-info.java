/** The files that describe a cluster: its addresses, settings and secrets. */
@NullMarked
package io.crashpoint.server.config;

import org.jspecify.annotations.NullMarked;
