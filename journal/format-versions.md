# Versions that cannot be forgotten

**Problem.** The protocol's version stayed at 3 through 16 commits that changed circuits, a plan's digest went through `std::hash::Hash`,
which differs between compilers, and signed records had no version.

**Noticing a changed message.** Three ways were weighed; only the last was built.

1. *A golden sample of each message.* It covers only the variants that somebody listed, and a new message is in no list.
2. *Tracing types with `serde-reflection`.* Every nested enum has to be named, and keys that validate their text need samples.
3. *Reading the source with `syn`*, and digesting each definition that derives `Serialize`. Nothing has to be listed. It also fires on a
   renamed field, which changes no byte; a needless new version is the cheaper mistake.

**One version for records, not one for each kind.** A snapshot holds batches, manifests and positions, and a receipt holds those too, so
the kinds would change together. The version is part of every signature, and of a key in the catalog. The latter matters more than we first
thought: an entry that does not decode is taken for damage, and shares that no entry lists are deleted.

**Old data is tested by running it.** The fixture is three parties' catalogs and stores. Golden bytes show that records decode, but not
that a plane still means the same; a query and two merges on the fixture do.
