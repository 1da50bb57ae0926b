# W4263. Some guards for spreadsheets were still stored

- **Found by** a model's test of the fix of W4145.
- **Fixed.** A guard within spaces that `--spaces trim` drops, and characters of no width at a code's end or around it: `a_guard_is_found_within_spaces_and_at_the_end`.
- **Fixed later.** A guard before a word, as in `'1a` or `'female`, cannot be told from `'90s` or `'t Hart`. The rules that guessed are deleted, and each is refused until `--text-guard` says which it is. Only a text that is wholly in apostrophes passes.
- **Test.** `a_guarded_word_is_refused_beside_unguarded_texts`.
