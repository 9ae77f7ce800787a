/** Executes a campaign's tasks on a fleet: the client's side, and the worker's. */
@NullMarked
package io.crashpoint.campaign.remote;

import org.jspecify.annotations.NullMarked;
