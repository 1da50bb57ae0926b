# C211. A text could turn the next cells of a table round

**How it showed.** A hospital's text with U+202E reached the terminal. One that heeds writing directions then shows a later 123 as 321.

**Cause.** C107 escaped only control characters.

**Fix.** Changes of direction are escaped too.

**Test.** `no_text_writes_over_another_cell` in `trefoil/src/output.rs`.
