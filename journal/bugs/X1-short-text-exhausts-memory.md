# X1. A text of under 1 kB took all the memory of three coordinators

**How it showed.** Eighteen nested `x || x || x || x` of a constant asked for 550 GB. So did a long literal copied by aliases or `LIKE ANY`,
a `ROLLUP` of 40,000 members, and a large `WINDOW` used 5,000 times.

**Cause.** Planning ran on a thread of the coordinator, bounded only by steps, and neither bytes nor the libraries' work were counted.

**Fix.** Nodes and clients plan in a child process with limits on memory and processor time (`protocol/src/sandbox.rs`). The known cases are
counted too, so that all parties refuse them alike: literals weigh by their length, folding a text costs steps, and grouping sets and
windows are counted before they are written out.

**Test.** `trefoil/tests/planning.rs`, which counts the children's memory, and
`texts_that_libraries_would_take_long_over_are_refused_by_counting` in `sql/tests/parse.rs`.

**Cost.** A process is started for each query. Only one query at a time may take over 128 MiB or 3 s to plan, and under load such a query is
begun twice. A plan that needs over 2.5 GiB (5 GiB on a large network) is refused. The Helm chart gives a coordinator 6 GiB, for 4.
