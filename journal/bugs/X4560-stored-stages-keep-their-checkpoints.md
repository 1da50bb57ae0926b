# X4560: a stage that stores and is read keeps its checkpoints until the job ends

The scheduler keeps every task that makes a result. If later tasks read it, its checkpoint has all its outputs. Each stored order had such a stage, so a night at 75 million rows ended with 13.8 GB of checkpoints, where `merge_costs` counted 3.

**Fixed.** A stage that nothing reads now copies such a result (`gates/src/lasting.rs`), and `merge_costs` counts what is kept. The test is `a_result_that_later_stages_read_is_made_by_a_stage_that_none_reads`.
