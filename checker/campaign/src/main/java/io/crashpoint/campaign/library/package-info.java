/** The build under test: loaded in this process, and saved in an output directory. */
@NullMarked
package io.crashpoint.campaign.library;

import org.jspecify.annotations.NullMarked;
