# A cheaper simulated disk

## Problem

In a flight recording of 9,000 default runs, the disk took 21.9% of the Java samples and the library 18.2%. The goal was
small schedules in 0.67 of the release's time, and full-size ones within twice their floor.

## Each change alone

Each variant shared one core with its predecessor, in slices of 0.5 s, for one seed. Figures are CPU seconds of the whole process.
Campaign digests were equal in every pair. With one trial each, differences of 1% to 2% are only indications.

| Change | Runs | Before | After |
|---|---|---|---|
| Durable names are computed only for an image; a predicate replaces the dependency keys | 3,000 default | 70.9 | 70.0 |
| A path is a name and a link to its parent | 3,000 default | 70.0 | 68.9 |
| No map for a file's entries; modification times copied on demand; unchanged inodes reused in images | 3,000 default | 81.6 | 80.1 |
| Padding stored by position from 8 MiB, not 32, and compared without a copy | 1,000 full-size | 83.2 | 81.6 |
| Whole pages packed from the writer's buffer | 800 full-size | 70.0 | 66.8 |

The threshold of 8 MiB is a guess below the 20 MB that was measured.

## Why the goals are missed

- **The 22% was misleading.** Flight recordings omit the compiler, the collector and the JVM's copy and checksum routines. By `perf`,
  the disk now takes 13% to 15% of the process and the library 17%. A free disk would not reach 0.67.
- The rest is flat: compilers 11%, the node's scheduler 8%, and 4% to 6% each for the collector, the model and the search. No method of the
  disk takes 1%. The largest were path lookups, reads and namespace merges, at 0.7% to 0.8%.
- **Full-size runs are not mostly bytes.** Before packing, disk copies took 19%, padding 10% and the library's checksums 6%. The other
  two thirds are mostly the 50,000 events, for which the floor allows 2.4 ms. The library's own code, without checksums, takes 13 ms.
- A wrong guess: packing would remove most of those 19%. Generating and comparing in the cache costs nearly as much as copying to main
  memory. Its effect on many cores, which share that memory's bandwidth, was not measured.

Not tried: padding that is a window into one table, which would be cheaper to compare but compressible.

## The floor of small runs

It was one queue operation for each event and storage call, which gave a ratio of 50 that nobody could approach. It is now the library's
own time. The default campaign cannot compare versions, because its schedules and probes follow the search: its recoveries rose from
20 to 69 a run during this work. So `small.yaml` is frozen, and has no probes.
