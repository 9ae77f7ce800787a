/** Explains one finding by experiments on its run, within a time limit. */
@NullMarked
package io.crashpoint.campaign.explain;

import org.jspecify.annotations.NullMarked;
