# B6264. After one list that matched nobody, right lists exited 5

- **Found by** a model that tested the fixes of lists and restores.
- **How it showed.** A hospital sends all its opt-outs each night. After one misspelled list, each night without a new patient exited 5, even once that list was withdrawn.
- **Cause.** The fix of [S5741](S5741-a-list-of-a-refresh-vouches-for-its-second-try.md) doubted every list with no new row while any doubted one was in force. The counts could not tell which earlier list it had matched.
- **Fix.** The count also flags the first list that names each patient. A list is doubted only if all of those are.
- **Weighed.** To compare the numbers fails for a whole list that is misspelled, which is as long as the right one. A plane for each earlier list would double the sort's width. A rank of 7 bits in its key replaces two flags.
- **Cost.** Five more planes in the count's sort. It was not timed.
- **Tests.** `a_misspelled_list_casts_no_doubt_on_right_ones`, and `a_list_s_patients_are_counted_once_each_by_what_names_them`.
