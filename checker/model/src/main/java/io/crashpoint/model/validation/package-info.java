/**
 * The entry points, which pass a trace to the rules: {@link
 * io.crashpoint.model.validation.TraceValidator} in one pass, and {@link
 * io.crashpoint.model.validation.UnorderedValidator} without an order across nodes.
 */
@NullMarked
package io.crashpoint.model.validation;

import org.jspecify.annotations.NullMarked;
