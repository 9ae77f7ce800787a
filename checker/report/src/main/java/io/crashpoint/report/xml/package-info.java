/** The JUnit XML report. */
@NullMarked
package io.crashpoint.report.xml;

import org.jspecify.annotations.NullMarked;
