/** The disk models: which losses to try, and the image that each one leaves. */
@NullMarked
package io.crashpoint.disk.internal.crash;

import org.jspecify.annotations.NullMarked;
