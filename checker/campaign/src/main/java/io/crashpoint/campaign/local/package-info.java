/** Executes a campaign's tasks on the threads of this process. */
@NullMarked
package io.crashpoint.campaign.local;

import org.jspecify.annotations.NullMarked;
