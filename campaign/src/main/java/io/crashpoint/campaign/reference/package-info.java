/** Stores the builds on which findings were first reported. */
@NullMarked
package io.crashpoint.campaign.reference;

import org.jspecify.annotations.NullMarked;
