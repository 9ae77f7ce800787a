/** What a submitter does: runs a campaign on a fleet, and audits one. */
@NullMarked
package io.crashpoint.fleet.client;

import org.jspecify.annotations.NullMarked;
