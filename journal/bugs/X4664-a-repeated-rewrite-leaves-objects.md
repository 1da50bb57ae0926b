# X4664. A rewrite that was tried again left the first try's objects

- **Found by** the outside check in CI, which killed every node during a rewrite, and then reported that a share of that batch was not at two parties.
- **Cause.** The second try writes into the same folder, and a sweep keeps a current batch's folder whole. One party so had two objects that no entry listed. They cost only room, and had no withdrawn patient, since every try in one folder has the same rows.
- **Fix.** Just before a sweep deletes a batch's old shares, it deletes what the log does not list from the folder of the new ones. It has then seen that none of those is missing. The old folder goes last, so a crash only puts this off.
- **Not chosen.** To do it before the signing would touch no current batch. But a corrupt proposer could have one try signed and held back, and then have another delete it.
- **Tests.** `the_objects_of_an_interrupted_rewrite_go_with_the_batch_s_old_shares`, whose earlier form was expected to fail, and `no_object_of_an_interrupted_rewrite_outlasts_the_next_erasure`.
- **Cost.** One more listing for each rewritten batch.
