package io.crashpoint.explorer.strategy;

import io.crashpoint.explorer.Feature;

/** The hash of one crash context at each {@link ContextLevel}. */
record ContextHashes(long site, long durability, long unsyncedData, long promises, long origin) {
  Feature getFeature(ContextLevel level) {
    long hash =
        switch (level) {
          case SITE -> site;
          case DURABILITY -> durability;
          case UNSYNCED_DATA -> unsyncedData;
          case PROMISES -> promises;
          case ORIGIN -> origin;
        };
    return new Feature(Feature.Kind.CRASH_CONTEXT, hash);
  }
}
