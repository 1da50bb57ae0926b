# S6267. An answer that gave up snapshots and named nobody made good a list that was reported later

- **Found by** a model that tested the fixes of lists and restores.
- **How it showed.** An uploader answered with `--give-up-snapshots` and empty opt-outs, for its own ended list. Another machine then reported a lost list that was in force. `batches` exited 0, and that patient was in answers.
- **Cause.** Any answer that gave up snapshots counted as naming somebody, also for a loss that was not in its question.
- **Fix.** To give up snapshots settles only the patients of ended lists. A list in force needs an answer that was asked about it, or that names somebody.
- **Tests.** `an_answer_that_gives_up_snapshots_does_not_pass_for_a_list_that_it_was_not_asked_about`, and the model's `finds_s6267`. The extended model found a returned patient in the old rules with eight of nine seeds.
