# B3185. After `finalize`, one lost batch blocked every hospital (open in part)

**Found by** a model's test of the fixes of keys.

**How it showed.** If an old correction named a `CHAR(n)` key, all uploads and lists exited 3 until the batch was sent again.

**Cause.** S3062's fix made the first entry of format 3 a merge anew.

**Fix.** That entry merges again only the hospitals that have such corrections.

**Open.** A lost batch of one of those still holds up that entry, as does any lost batch if the layout changes with it. Send lost batches again before `finalize`.
Leaving that hospital out of the entry would record its corrections as matched, and a missed patient as erased. Putting the format off would make it depend on losses, on which the parties need not agree. A fix needs an entry that says which hospitals it has matched again, which is a new stored format.
Two other ways were weighed. Parties that agree on the loss could stay in the old format, but could then take no list that stands, so opt-outs would still wait. And `finalize` could refuse beside a lost batch, but only a finalized network can leave out a hospital that has gone.
It needs a network that began before stored format 3 and has not finalized that.
`known_issue_a_lost_batch_of_a_hospital_with_padded_corrections_holds_up_all_after_finalize` shows it.

**Test.** `a_lost_batch_holds_up_no_other_hospital_while_padded_keys_are_matched_anew` in `trefoil/tests/releases.rs`.
