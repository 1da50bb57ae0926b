# C1822. A stale update brought a withdrawn patient back

**How it showed.** The guide's nightly line uses `--update`. A patient withdraws by day, the export job fails at night, and cron sends yesterday's file again. It exited 0, and the patient's rows were in answers again.

**Cause.** Updates were exempt from [the check for stale exports](C1210-a-stale-export-was-counted-twice.md), since they count no row twice.

**Fix.** An update of a table with patients is refused if its rows are just those of a batch that a list of patients applies to, and of no later batch. The parties say which batches those are, in a new message of client version 28.
Every upload asks, so the question shows nothing, and only what two parties say counts.

| other way | why not |
| --- | --- |
| refuse every repeated update | a table that has not changed would fail each night |
| ask for the receipts once a repeat is found | the parties would learn that two nights had the same rows |
| let a list apply to all later batches too | it would cover any export, but every night would pay for all lists, and every new batch would have to be rewritten. Not built |

**What stays.** An export that differs in any row, and still has the patient, is taken. The guide says to leave them out. Clients of version 27 do not check.

**Test.** `a_stale_update_brings_no_withdrawn_patient_back_unasked`.
