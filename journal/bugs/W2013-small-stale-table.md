# W2013. A small stale table counted twice

**Found by** a model's review of files, and one of faults.

**How it showed.** Fifteen old rows of a table with `trefoil: key` went in again, beside another table's new rows.

**Cause.** Small tables were exempt unless they had a unique key.

**Fix.** No table is exempt.

**Test.** `each_file_is_stale_by_itself_however_small_and_whatever_its_types`, in `trefoil/tests/repeats.rs`.
