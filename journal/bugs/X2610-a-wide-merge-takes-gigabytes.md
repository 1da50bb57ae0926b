# X2610. A merge of wide tables took gigabytes beyond a worker's memory

- **Found by** a model's review of large inputs.
- **How it showed.** With 1,250 bytes of text in a row, a merge of 18 small batches took 4 GB on a worker of 1 GB.
- **Cause.** The plan named every plane in every layer of comparators. Every worker unpacked all of it, and nothing counted that.
- **Tried, and undone.** Fewer batches in a job for wide rows. A plan grows only with about the root of its batches, and with all of OMOP's tables each job would have merged two.
- **Fix.** A wide payload goes through the merging network in bundles of 64 planes, with the same gates. A stage of over 400,000 steps is cut. A worker unpacks only the stages that it runs, and [counts them](../one-account-of-memory.md).
  The same merge now takes a worker to 1,052 MiB, and a coordinator to 630.
- **Tests.** `a_merge_s_plan_grows_far_less_than_the_width_of_its_tables`, which was the known issue's test, `any_runs_merge` with wide payloads, and `wide_rows_are_checked_and_merged_within_the_bounds`.
