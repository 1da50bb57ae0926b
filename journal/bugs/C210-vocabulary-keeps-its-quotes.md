# C210. An OMOP vocabulary with tabs kept its quotes

**How it showed.** In a file with tabs and quoted fields, as R writes it, the code `E11` became `"E11"`. A date of seven digits was guessed.

**Cause.** With tabs, a quote is a part of the text, as it is in Athena's files.

**Fix.** A header with anything but plain names refuses the file, and only eight digits are a date.

**Test.** `a_vocabulary_with_tabs_does_not_keep_its_quotes_nor_guess_a_date` in `trefoil/tests/omop.rs`.
