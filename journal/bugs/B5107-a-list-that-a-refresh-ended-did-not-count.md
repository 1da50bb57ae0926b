# B5107. After a restore, a list that the refresh ended did not count as ended

- **Found by** a model.
- **How it showed.** `batches` still asked for `withdraw --batch` of that list, and then for a second full export.
- **Cause.** The rules saw only withdrawals, and not that a list was superseded.
- **Fixed.** The printed answer has `--end-list`, and is the only refresh.
- **Tests.** `a_list_whose_end_is_lost_ends_again_with_the_refresh_that_counts`. The model demands in every state that one answer is enough.
