# S6260. New disks at all parties forgot a reported list of a hospital without rows

- **Found by** a model that tested the fixes of lists and restores.
- **How it showed.** A restore lost a new hospital's list and its first load. One machine reported the list, and the uploader's command exited 2. The network was ready, since that hospital had no rows, so the parties could replace their disks in turn. The same command then exited 0, and the withdrawn patient was in answers.
- **Cause.** It is what [S6120](S6120-new-disks-ended-a-hospital-s-steps.md) had left. Parties handed on verdicts, with one rule for each kind of step, and open losses had none. The model hid that, since its machines reported again after each rebuild.
- **Fix.** Parties [hand on the facts](../after-a-restore.md#a-loss-is-made-good-by-facts-that-outlast-the-disks) from which all steps follow.
- **Tests.** `a_reported_list_of_a_hospital_without_rows_stays_due_while_all_parties_replace_their_disks`, and the model's `finds_s6260`.
