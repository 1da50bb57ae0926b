# S6521 (open in part). A key stayed in the shares if two erased patients had had it

- **Found by** a model that checked the promises under load.
- **How it showed.** A patient opted out while their batch rested. An update moved their visit to another token, which then opted out too. Both lists ended with `--wait`, and the update's shares still had the visit's key.
- **Cause.** An entry was judged only by the lists that its own batch had to lose. For the first list its own row stayed. For the second, the resting batch's row seemed to stay.
- **Fix.** The job also reads the lists that earlier batches have yet to lose. If those are of another schema, the earlier batches lose them first.
- **Left.** With over 128 such lists the key can still stay, since waiting was [a deadlock](X6740-many-lists-stopped-all-rewrites.md).
- **Weighed.** Always to let them go first would rewrite the largest batch once for each night of the week.
- **Cost.** A job reads up to a week's further lists, and a lost one holds up later batches with corrections too.
- **Test.** `a_key_goes_with_the_second_of_its_two_patients_although_the_first_one_s_batch_rests`.
