# W2010. A replacement brought deleted rows back

**Found by** a model's review of files.

**How it showed.** A replacement with no word of a table from which the old batch had deleted exited 0, and the rows were back. A plain file in an update's place did the same.

**Cause.** The parties named only the old batch's tables, and not its lists.

**Fix.** They name both. Each list needs an update or a deletion, if only a header.

**Test.** `a_replacement_must_name_what_the_old_batch_added_and_what_it_took_out`.
