# S2007. The nightly update brought a withdrawn patient back

**Found by** a model's review of faults.

**How it showed.** An export with one new row still had the patient, who was in the answers again.

**Cause.** A list applied only to earlier batches.

**Fix.** [Lists stand](../standing-lists.md).

**Test.** `a_list_stands_for_later_batches_and_tables_until_it_is_withdrawn`.
