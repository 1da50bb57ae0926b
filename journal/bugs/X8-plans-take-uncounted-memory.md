# X8. Plans took memory that nothing counted

**How it showed.** Ten open queries took 2.2 GB at a worker of 512 MiB, and as much at its coordinator. Four detached queries took a
coordinator past 4 GiB at every start.

**Cause.** Every plan was unpacked at every node for as long as its query was open, and turns to plan counted threads, not bytes.

**Fix.** A coordinator keeps a query's plan only compressed, and reserves room for that and for the result until the query is dropped
(`query/room.rs`). The scheduler lets a large plan begin only when the workers have room for it; being the one that decides, it cannot make
two parties wait for each other. A worker gets such a plan with its first task, and lets go of it when the job stops running. Resumed
queries take turns like any other.

**Test.** `queries_together_take_no_more_than_the_room` in the coordinator,
`large_plans_wait_for_room_at_the_workers_and_keep_no_small_one_waiting` in the scheduler, and
`open_queries_with_large_plans_take_little_memory` and `a_new_coordinator_plans_its_detached_queries_in_turn` in `trefoil/tests/planning.rs`.

**Cost.** A plan of over 1 MiB is unpacked after its job has been placed, and not meanwhile. Large plans wait for each other. When a
coordinator's room is full, the parties may let in different queries, which then end in exit 3. `GraphSummary` has a new field.
