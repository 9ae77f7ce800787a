/** The pages that show campaigns in a browser, from the ledger alone. */
@NullMarked
package io.crashpoint.fleet.page;

import org.jspecify.annotations.NullMarked;
