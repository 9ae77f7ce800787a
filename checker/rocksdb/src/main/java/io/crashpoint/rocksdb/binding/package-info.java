/** The native methods of rocksdbjni 7 to 10, implemented on the emulated engine. */
@NullMarked
package io.crashpoint.rocksdb.binding;

import org.jspecify.annotations.NullMarked;
