/** The package in which Ratis 3 looks for its metrics if no service declares them. */
@NullMarked
package org.apache.ratis.metrics.impl;

import org.jspecify.annotations.NullMarked;
