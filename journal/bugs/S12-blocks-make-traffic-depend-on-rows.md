# S12: with blocks, a party's messages depended on the rows

**How it showed.** Two copies of one tuned network each got a batch of the same padded size. For the same query and answer, party 0 then
sent 2,357,866 bytes in one and 4,292,785 in the other. Promise 4 has no exception.

**Cause.** A merge opened whether the rows fitted the declared blocks, and the layout of all later snapshots followed that bit.

**Fix.** [Blocks](../blocks.md) are gone: the test for room, packing, `trefoil tune`, `network draft --capacities`, `packing` in `status`, and the
paths for blocks in the planner and the operators. `trefoil dev tune` says that there is nothing to do. A network whose newest snapshot is in blocks merges anew
when it starts. What stays is what signed data needs ([crates/wire/README.md](../../crates/wire/README.md#timelines-in-blocks)): three fields without effect, and the room that a
projection in blocks took. A kept snapshot is read with its spare rows, since its number names its shares. The circuit builder keeps its identities
for repeated bits, which apply to any spread wire.

**Tests.** `a_network_in_blocks_merges_anew_by_itself_and_loses_nothing` starts on disks that 8b0ad91 wrote, with a kept snapshot in blocks.
`any_merge_takes_out_the_spare_rows_of_an_earlier_release` covers the case that merging anew fails. Three in four of the judge's data sets still have spare rows.

**Cost.** Nothing for a network that declared no capacity, as the workload's never did by default. One with blocks of four gives up this, by [the journal's figures](../blocks.md):

| | blocks of four | now |
| --- | --- | --- |
| gates a row, geometric mean of the analysts' 30 | 132 | 155 |
| `incidence_person_time` | 144 | 350 |
| `kaplan_meier` | 298 | 688 |
| the analysts' hour at half size: p95 | 35 to 37 s | 42 to 46 s |
| its median | 2.0 to 2.1 s | 1.9 to 2.0 s |

In return, sums over rows take a tenth fewer gates, the mean night a fifth fewer, and the timeline an eighth less disk. A kept snapshot in blocks pays for its spare rows and
gains nothing by them. The upgrade costs one merge from the raw batches. The protocol changes, and no stored format does.
