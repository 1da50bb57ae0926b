# B2611. A long job lost its checkpoints if their listing failed

- **Found by** a model's review of failing stores and catalogs.
- **How it showed.** After a restart and a 503, a party began a job from nothing, and logged no reason.
- **Cause.** Any failure to list or read the records counted as their absence.
- **Fix.** The job is not opened until they can be read. Only a record that is missing or damaged, in a store that is in order, is left out.
- **Test.** `a_store_that_is_out_of_order_does_not_pass_for_one_without_checkpoints`.
