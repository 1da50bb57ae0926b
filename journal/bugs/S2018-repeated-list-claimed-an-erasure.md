# S2018. A repeated list claimed an erasure that had not happened

**Found by** a model's review of earlier leads.

**How it showed.** A list was repeated under its name after a patient's rows had come again. The command called the patient erased, and queries counted them.

**Cause.** A list reached only earlier batches, and its old receipt was reported as news.

**Fix.** Lists stand, as for S2007, so the words are true. A list from before stored format 3 does not stand. Its repeat exits 2 if rows have followed it, and asks for a new name.

**Test.** `a_list_stands_for_later_batches_and_tables_until_it_is_withdrawn`, and `a_list_that_does_not_stand_claims_nothing_of_later_batches`.
