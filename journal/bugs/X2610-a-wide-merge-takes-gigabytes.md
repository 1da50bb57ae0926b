# X2610 (open). A merge of wide tables takes gigabytes beyond a worker's memory

- **Found by** a model's review of large inputs.
- **How it showed.** With 1,250 bytes of text in a row, a merge of 18 small batches took 4 GB on a worker of 1 GB.
- **Cause.** A plan grows with planes times batches. Only the batches are bounded, every worker unpacks the whole plan, and the scheduler does not count that for a merge.
- **Done.** A coordinator drops a merge's programs once it has packed them, as it does a query's. Its peak is the same.
- **Tried, and undone.** Fewer batches in a job for wide rows gave right results. But a plan grows only with about the root of its batches: at 1,000 planes, 46 MiB for 5, 100 for 18, and 160 to 470 for 128.
  A batch with all of OMOP's tables has 29,552 planes, so each job would have merged two. Not keeping the tapes of stages with one task left a worker's peak as it was, at 1.6 GB for 375 bytes of text.
- **Next.** Unpack a plan stage by stage, or name a range of planes in one step.
- **Test.** `known_issue_a_merge_s_plan_grows_with_the_width_of_its_tables`.
