# S5251. After a hundred small nights of OMOP, nobody could be erased

**Found by** a model that tested real processes.

**How it showed.** The rewrite of 112 nights was refused for a plan of 133 MiB, and begun again for ever. Each try took each coordinator to 7.8 GB.

**Cause.** A job was bounded by its batches and rows, but its plan grows with their planes. A failure halved only the hospitals.

**Fix.** Each party bounds a job by its planes times its layers before it plans, and a failure halves that bound. [The design](../erasing-keys.md) has the numbers.

**Test.** `a_rewrite_of_three_years_of_nights_has_a_small_plan` in `ingest/tests/timeline/erasing.rs`, and `after_failures_batches_lose_a_patient_in_small_jobs_and_never_before_a_later_deletion`.
