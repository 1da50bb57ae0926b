# U4. A new list that took the name of a lost and ended one passed for it

- **Found by** a model.
- **How it showed.** By reading: `batches` would have had the new list ended, and the lost list's patients would have stayed in retained snapshots.
- **Cause.** A lost list was due again under its own name, so any list of that name counted.
- **Fixed.** No list is sent again for that purpose. The answer's own opt-outs have those patients, and only a list that is older than the loss is ended.
- **Tests.** `a_new_list_under_the_name_of_a_lost_and_ended_one_stays_in_force`, and `finds_u4` in the model.
