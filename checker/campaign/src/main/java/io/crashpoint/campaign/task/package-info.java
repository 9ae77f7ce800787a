/** One campaign as tasks: what they are, how each is executed, and how their outputs are merged. */
@NullMarked
package io.crashpoint.campaign.task;

import org.jspecify.annotations.NullMarked;
