# S5100. A scheduled refresh answered a restore, and erased patients were back

- **Found by** a model.
- **How it showed.** A hospital refreshed every night with that day's opt-outs. A restore lost one of its lists, the next night's command exited 0, and `reopen` awaited nobody.
- **Cause.** `--opt-outs` ordinarily adds to the lists in force, and after a restore was taken for all patients who have opted out. Nothing in the command told the two apart.
- **Fixed.** [Only a refresh with the code that `batches` prints](../after-a-restore.md#only-a-persons-answer-counts) is an answer. Any other exits 2.
- **Tests.** `neither_a_scheduled_refresh_nor_an_earlier_code_answers_a_restore`, and `finds_s5100` in the model.
