# S5565. A sorted list with R's row names withdrew nobody

- **Found by** a model's test of the fixes of the readers.
- **How it showed.** Lines such as `7 100234` and `2 100871` were hashed whole, and the command said "erased".
- **Cause.** The check of S5361 needs rising numbers. Others cannot be told from identifiers such as a site and a record number.
- **Fix.** The count of matched patients ends the kind: such a list exits 5. So does a second try of it, which matches only the first: the client looks whether a recent list has matched nobody. A party that has lost that list's count, or hides it, makes the second try exit 0, with its count of no rows. The README says what the check itself sees.
- **Test.** `a_list_says_how_many_of_its_patients_had_rows`.
