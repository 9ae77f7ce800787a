# The analysis of enum registries stays

## Problem

An enum's constants often register themselves in a nested class, because a constructor cannot use the enum's own static fields.
All nodes share an enum, so they must share that registry too. `EnumRegistries` and `FieldAliases` find it, in about 450 lines.
Twelve bug records have enums in their names. A design review proposed to delete the analysis, since a scan of the bundled libraries found no use of the idiom.

## Options

None was built. They were judged from the manual and the tests.

| Option | Result |
|---|---|
| Delete it, and let `DiscardedWrites` ask for `sharedClasses` | The manual of 0.4.0 promises the idiom, so a documented program becomes an error. `DiscardedWrites` also sees only stored constants: a registry of names would be empty without an escape, which is a false alarm |
| Share the whole nested class | Its other fields are then shared between nodes, which is a false alarm too (`useStateBesideRegistry`) |
| Keep it | Chosen |
