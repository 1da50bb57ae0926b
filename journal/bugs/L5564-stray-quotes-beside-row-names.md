# L5564. Stray quotes still swallowed rows

- **Found by** a model's test of the fixes of the readers.
- **How it showed.** L5358's file gave 40 rows of 100 with `--row-names`, with a quoted header, or with one quoted remark of two lines.
- **Cause.** A row's name was not counted among its fields, and any sign of quoting ended every doubt.
- **Fix.** The name counts. Three lines that all look like rows are refused whatever else the file shows, and so is a longer field that is mostly such lines. Two lines still pass in a file that shows quoting, since prose often looks so.
- **Test.** `neither_row_names_nor_a_sign_of_quoting_excuse_swallowed_rows`.
