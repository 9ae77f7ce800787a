/** What the explanation of a finding holds, and its timeline. */
@NullMarked
package io.crashpoint.report.explain;

import org.jspecify.annotations.NullMarked;
