/** Shrinks and confirms the findings of a campaign, and reruns earlier ones. */
@NullMarked
package io.crashpoint.campaign.finding;

import org.jspecify.annotations.NullMarked;
