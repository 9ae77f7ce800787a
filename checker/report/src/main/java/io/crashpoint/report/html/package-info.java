/** Renders report.html from precompiled templates, and lays out its diagrams. */
@NullMarked
package io.crashpoint.report.html;

import org.jspecify.annotations.NullMarked;
