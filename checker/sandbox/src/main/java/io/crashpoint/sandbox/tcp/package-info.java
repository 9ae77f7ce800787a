/**
 * TCP as Linux provides it to a process: hosts, listening sockets and connections, in virtual time.
 */
@NullMarked
package io.crashpoint.sandbox.tcp;

import org.jspecify.annotations.NullMarked;
