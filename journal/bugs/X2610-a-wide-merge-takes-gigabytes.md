# X2610 (open). A merge of wide tables takes gigabytes beyond a worker's memory

- **Found by** a model's review of large inputs.
- **How it showed.** With 1,250 bytes of text in a row, a merge of 18 small batches took 4 GB on a worker of 1 GB.
- **Cause.** A plan grows with planes times batches. Only the batches are bounded, every worker unpacks the whole plan, and the scheduler does not count that for a merge.
- **Next.** No fix was tried. Fewer batches in a job would make many more jobs for wide schemas. Unpacking a plan stage by stage would not, but does nothing for the coordinator.
- **Test.** `known_issue_a_merge_s_plan_grows_with_the_width_of_its_tables`.
