# W5781. Two sources with swapped names passed for unchanged

- **Found by** a model that tested the new saved tables.
- **How it showed.** A script was run again with `cases` and `controls` swapped. A table two steps later kept its old counts after a refresh. No release had this.
- **Cause.** That of [W5780](W5780-a-list-for-other-columns-passed-for-unchanged.md): the recipe had its sources' recipes, and not their names.
- **Fix.** It has the names.
- **Test.** `refreshed_tables::a_source_that_differs_only_in_its_columns_or_in_its_sources_names_is_read_anew`.
