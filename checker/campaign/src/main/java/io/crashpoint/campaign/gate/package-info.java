/** Decides whether an old build has the findings of the checked one. */
@NullMarked
package io.crashpoint.campaign.gate;

import org.jspecify.annotations.NullMarked;
