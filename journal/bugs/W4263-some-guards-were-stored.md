# W4263 (open in part). Some guards for spreadsheets were still stored

- **Found by** a model's test of the fix of W4145.
- **Fixed.** A guard within spaces that `--spaces trim` drops, and characters of no width at a code's end or around it: `a_guard_is_found_within_spaces_and_at_the_end`.
- **Left.** In a column that is no key, a guard before what looks like a word passes, as in `'1a` or `'female` beside texts without one. It cannot be told from `'90s` or `'t Hart`. So does a character of no width before a word.
- **Test.** `known_issue_a_guarded_word_passes_beside_unguarded_texts`.
