# S5350. Tokens that R had rounded withdrew nobody

- **Found by** a model's test of hospitals' files.
- **How it showed.** A list of 8 tokens that had been through `read.csv` and `write.csv` exited 0 with "erased", and all 8 patients stayed. Rounded rows made 20 people count as 40.
- **Cause.** Each value was judged alone, and R writes a rounded token as a plain integer.
- **Fix.** Every patient and key column is judged as a whole, against three grids: exact floats, 15 digits and 17 digits ([the design](../identifiers.md)). For every other misspelling, a list now says how many of its patients had rows, and exits 5 if it has matched nobody.
- **Test.** `random_tokens_are_taken_until_a_program_rounds_them`, and `rounding_is_judged_by_the_distinct_values_of_a_whole_column`. `a_list_says_how_many_of_its_patients_had_rows` has the count.
