/**
 * Reads and writes trace directories. Both encodings and the JSON Schema derive from the components
 * of the event records, so no field list is repeated.
 */
@NullMarked
package io.crashpoint.trace.codec;

import org.jspecify.annotations.NullMarked;
