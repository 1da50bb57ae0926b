# X3201. A query waits for room behind a stuck one, and is not told

**Found by** a model's test of the fixes of hangs.

**How it shows.** Beside a detached query whose large result cannot be stored, another large one had no end in 130 s. 6f922d06 exits 3 after 48 s.

**Cause.** X2602's fix removed the limit on the wait in `query/compile.rs`, and its test's check of that limit.

**Open.** No fix was tried. An attached query should end once no holder gets on.
