# W3221. A table with its source's name was refreshed unchecked

- **Found by.** A model's review of the fixes of saved tables.
- **How it showed.** It lost rows when it was refreshed after a column's type had changed.
- **Cause.** `Sources::of` skipped the definition's own name among the schema's tables too.
- **Fix.** It skips that name only among the views.
- **Test.** `a_table_notes_the_source_whose_name_it_has`.
