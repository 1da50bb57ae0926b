# W3222. A view changed its rows with a scale or a padded width

- **Found by.** A model's review of the fixes of saved tables.
- **How it showed.** A filter on a decimal's text, or `LIKE` on a `CHAR`, stopped matching after the column grew.
- **Cause.** The noted types had neither scale nor width.
- **Fix.** They have both, so the view is refused until it is replaced.
- **Test.** `a_scale_and_a_padded_width_are_part_of_a_type`.
