/** Chooses the runs with which a campaign starts, from what its baseline left. */
@NullMarked
package io.crashpoint.campaign.corpus;

import org.jspecify.annotations.NullMarked;
