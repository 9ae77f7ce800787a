/**
 * The commands of the key-value service. They run on their own class path, apart from the checker.
 */
@NullMarked
package io.crashpoint.server;

import org.jspecify.annotations.NullMarked;
