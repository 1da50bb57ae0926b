# L5353. The folder of a job that never committed was taken for the whole table

- **Found by** a model's test of hospitals' files.
- **How it showed.** A refresh stored 30 rows of 90.
- **Cause.** `_started_N` was skipped, and parts were checked only if some list existed.
- **Fix.** Each `_started_N` needs its `_committed_N`.
- **Test.** `the_folder_of_a_job_that_has_not_committed_is_refused`.
