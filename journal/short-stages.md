# Stages that do not wait

**Problem.** Rounds are about half the wait of an expensive query that has the machine to itself. Every gate ran in the first stage that it could, and a stage
lasted as long as its longest chain of gates. So with two scans side by side, whose carries between chunks came at different times, each waited for the other at every stage.
For the cheap queries the compiled rounds equalled the circuit's depth. For the expensive ones they were 15 to 50% more.

## What we chose

`gates/src/placement.rs` goes through the levels in order. It ends each at the time that gives the earliest end of the job, judged by the longest path after each route, and
leaves the gates that are not done by then to the next level. No chain is put off so far that the job needs another level.

A chain that is cut hands its live values on, and may need a stage of its own beside a carry's. So both placements are counted, and the cost model takes the cheaper: half a gate
for each bit that is handed on, and a million for each task. Both figures are guesses from the profile. Merges keep the first placement, since they cut their stages to bound their tasks.

Also, a pick or a steer no longer takes a round's number. It sends nothing, but it had put the gates of parallel chains out of step.

Counted at 75 million rows, in blocks of four, under the default policy (`cargo run --release -p trefoil-plan --example costs -- --guarded --block=4 FILES`). Rounds, and stages in brackets:

| | before | now |
| --- | --- | --- |
| `stay_and_charge_by_site` | 304 (11) | 198 (11) |
| `end_of_life_care` | 745 (15) | 589 (19) |
| `time_to_treatment` | 508 (29) | 457 (38) |
| `possession_ratio` | 435 (23) | 395 (22) |
| `top_drugs_after_diagnosis` | 553 (16) | 504 (19) |
| `readmission_from_discharge`: 204 were possible, but too much would be handed on | 266 (7) | 266 (7) |
| `polypharmacy`: the other placement has 480 | 442 (27) | 442 (27) |
| the twelve queries of two to four stages | | no change |

## What we tried

The estimate has one constant: how long a route waits if it misses the end of a stage. We tried 8, 20 and 40 flights, the earliest and the latest of equally good ends, and a least length for a
new stage. None was best for all queries, and the best of all five for each query was about 3% below the one that we kept. Trying several would cost as much in planning as it saves in rounds.

**A wrong guess.** We first compared placements by the sum of their levels' lengths. But stages of one level with different numbers of chunks do not wait for each other, and `polypharmacy` got
a placement that was 44 rounds worse. The comparison now follows the stages' real dependencies.

**What is left is the circuits' own depth**: about 45 rounds for each scan that waits for another, and 18 for each step of a sort's search.
