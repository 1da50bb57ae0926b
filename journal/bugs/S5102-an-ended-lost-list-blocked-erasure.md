# S5102. Ending a lost list blocked erasure, backups and retained snapshots for good

- **Found by** a model.
- **How it showed.** After the advised `--end-list`, every later `--wait` exited 3, a retained snapshot was never made again, and the backups never became whole.
- **Cause.** The ended list stayed first in line for the superseded batches. It could be discarded only after them, and they waited for backups that needed the list.
- **Fixed.** A lost list that is still being erased is a question of its own, with or without a restore. The answer says that its opt-outs have that list's patients, and the parties then discard the list. A network that is in this state already is asked the same. A hospital that no longer knows the patients gives `--give-up-snapshots`.
- **Tests.** `an_answer_takes_the_place_of_a_lost_list_in_retained_snapshots_erasures_and_backups`, `a_hospital_that_no_longer_knows_a_lost_list_s_patients_gives_its_retained_snapshots_up`, and `finds_s5102` in the model.
