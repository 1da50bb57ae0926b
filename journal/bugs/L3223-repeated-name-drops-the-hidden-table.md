# L3223. `DROP TABLE t, t` dropped a hidden table too

- **Found by.** A model's review of the fixes of saved tables.
- **How it showed.** A lasting table went with the temporary one that hid it.
- **Cause.** The second name was resolved after the first table had gone.
- **Fix.** Each name is dropped once.
- **Test.** `a_name_that_a_drop_repeats_does_not_take_the_hidden_table`.
