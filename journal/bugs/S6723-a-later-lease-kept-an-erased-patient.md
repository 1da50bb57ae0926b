# S6723. A snapshot that was retained while an answer was on its way kept an erased patient

- **Found by** a model that tested the fix of [S6260](S6260-new-disks-forget-a-reported-list.md), which had caused it. No release had it.
- **How it showed.** A list and its end were lost and reported. No snapshot was retained, so the question named no list. A researcher retained the old snapshot before the answer went in, and could then read the erased patient's row.
- **Cause.** An answer made good all that was in its question. But whether a lost list's patients are needed depends on the leases of the moment. The model of restores had its lease from the start.
- **Fix.** That is judged afresh each time. Only what was settled under 0.4.0 stays settled.
- **Cost.** Such a lease has the hospital asked for a second answer, and queries on its rows exit 3 until then.
- **Tests.** `a_snapshot_that_is_retained_after_the_question_still_needs_the_patients_of_a_lost_list`, and the model's `finds_s6723`.
