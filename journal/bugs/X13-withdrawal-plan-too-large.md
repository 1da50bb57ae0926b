# X13. After four months of OMOP, nothing can be withdrawn or merged anew (open)

**How it showed.** With the OMOP preset, 18 hospitals, 72 million rows and 120 nights, a withdrawal is refused: "the plan takes 132 MiB, and 128 is the most".
`remerge` is the same job. Uploads and queries go on. Tidewater's plan is 73 MiB after ten years.

**Cause.** One plan names every plane of every batch, and has to fit into one message.

**Not fixed.** The cure is to merge anew in several jobs of bounded size, with timelines in between that the rules of deletion and repair would have to know. That was not attempted.

**Test.** `known_issue_no_batch_can_be_withdrawn_after_four_months` in `coordinator/src/jobs/tests/years.rs`. It takes 7 GB, so it runs only with `--ignored`.
