/** Presents campaigns and findings: in the terminal, and as JSON, HTML and JUnit XML files. */
@NullMarked
package io.crashpoint.report;

import org.jspecify.annotations.NullMarked;
