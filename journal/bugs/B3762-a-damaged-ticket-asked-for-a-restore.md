# B3762. One damaged ticket asked for a restore

- **Found by** a model's test of the operators' tools.
- **How it showed.** A ticket's cell and its file were both damaged. The coordinator stopped, and told its operator to restore the party from a backup.
- **Cause.** A cell with no sound copy had the same message as a sound file of an unknown format.
- **Fix.** For a cell it says that an empty catalog is enough if the record is a ticket. Other records, such as a restore's gap, do not all come back from the other parties.
- **Test.** `a_record_that_cannot_be_decoded_does_not_pass_for_none`.
