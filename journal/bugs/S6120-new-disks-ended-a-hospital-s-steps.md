# S6120. Replacing all parties' disks in turn ended a hospital's open steps

- **Found by** a model that looked for the cause of [S5580](S5580-new-disks-end-a-suspension.md) elsewhere.
- **How it showed.** In the model of restores. A network is ready while a hospital without rows is still awaited, or one that has refreshed has yet to withdraw a batch. After new disks at all three parties, the first could upload without answering, and a retained snapshot with the second's withdrawn rows could be read.
- **Cause.** Only a machine's next report brought a hospital's record back, and neither an unanswered restore nor `--give-up-snapshots` has a receipt.
- **Fix.** A rebuild or a scrub takes over the withdrawals that both other parties ask for, and awaits a hospital without rows if either does. A whole record is not copied, since a corrupt party could hide in it that a loss was made good.
- **Tests.** `steps_stay_due_while_all_parties_replace_their_disks`, and the model's `finds_s6120`.
