# B3142. A formula could not compare a Boolean with a text

- **Found by.** A model's review of the fixes of studies.
- **How it showed.** `I(b == "TRUE")` exited 2.
- **Cause.** The fix of B2427 made an integer of each compared condition.
- **Fix.** A comparison or `%in%` that has a text casts nothing.
- **Test.** `a_condition_is_no_number_beside_a_text`.
