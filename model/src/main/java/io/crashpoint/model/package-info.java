/**
 * The executable protocol model: guarded actions over one shared history tree. {@link
 * io.crashpoint.model.TraceValidator} checks a trace against it in one pass.
 */
@NullMarked
package io.crashpoint.model;

import org.jspecify.annotations.NullMarked;
