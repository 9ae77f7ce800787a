# The cache of rewritten classes

Every command, and every confirming JVM, rewrote the same classes.

## Key

| Option | Why not |
|---|---|
| The class's own bytes (the prototype) | Goes stale: a call is rewritten according to its callee's superclasses |
| The build id | Every mutant or new build misses all entries |
| The bytes and origin of every class that the rewriting looked up, the policy, and the sandbox's jars | Chosen first, but one changed method made all callers of its class miss |
| The same with only the outline of each other class: its declarations and static initializer | Chosen. The rewriters receive nothing but that outline, so the key cannot omit an input |

An entry is stored only if all of those classes equal the installed library's, so the cache holds nothing of a build under test.

Two constants depended on the order of loading. The index of a class's static fields is now allocated by its holder's initializer.
Coverage site indexes are placeholders in the constant pool, patched at each load. They are floats, because the preemption rewriter
adds arbitrary integers and could collide with an integer placeholder.

## Files

One file for each class, with a checksum and no lock. A reader that meets a half-written file rewrites the class. A single archive
would need a merge at exit, and a confirming JVM would not see its parent's entries. A new entry overwrites the stale one, so the size is bounded.

The confirming JVM receives its parent's rewritten classes on standard input, including those of the build under test. A private
directory would need no new code, but would leave a mutant's classes behind after a kill.

## Measurements

The first measurement showed no gain on six mutants (10.4 against 10.4 CPU seconds), but 4.4 against 2.8 for a Ratis replay.
`mutants/build` compiled string concatenation differently from Maven, so many classes differed from the installed ones, and so did
the inputs of their callers. With equal options, the cache alone gives 0.92 of the time on those mutants, and 0.64 on the replay.
The prototype had reported 0.85.

The mutants were `ack-before-log-sync`, `self-vote-not-durable`, `torn-tail-treated-as-fatal`, `snapshot-published-unsynced`,
`install-ignores-snapshot-voters` and `segment-rename-without-dir-sync`.

## With the later start-up changes

One build ran alternately with `CRASHPOINT_CLASS_CACHE=` and with a filled cache, three times each, on one core of a busy machine with JDK 17.
The figures are CPU seconds of the whole process.

| Command | Without | With |
|---|---|---|
| `check --library MUTANT --seed 8801 --fail-fast --runs 200 --threads 1`; geometric mean of six mutants | 4.3, 4.4, 4.3 | 3.6, 3.7, 3.7 |
| `replay examples/findings/ratis-r1-installed-snapshot-not-synced.yaml` | 6.3, 6.0, 6.9 | 3.9, 4.1, 4.1 |
