/** The rules that the protocol model checks, and the results of a validation. */
@NullMarked
package io.crashpoint.model;

import org.jspecify.annotations.NullMarked;
