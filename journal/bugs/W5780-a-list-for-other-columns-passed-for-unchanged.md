# W5780. A list for other columns passed for unchanged

- **Found by** a model that tested the new saved tables.
- **How it showed.** A list was loaded again with the same values for `(low, high)` in place of `(high, low)`. A refresh of a cohort that reads it kept the old rows. No release had this.
- **Cause.** A table's recipe, by which a refresh knows an unchanged source, left out which columns a list fills.
- **Fix.** The recipe has them. It now names every field of a statement, so the compiler asks about a new one.
- **Test.** `refreshed_tables::a_source_that_differs_only_in_its_columns_or_in_its_sources_names_is_read_anew`.
