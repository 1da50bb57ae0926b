# W5357. A console's code page was stored as control characters

- **Found by** a model's test of hospitals' files.
- **How it showed.** `Zürich` in code page 850 was stored with U+0081 under the advised `--encoding windows-1252`.
- **Cause.** The web's decoder maps undefined bytes to control characters, and knows no code page of DOS.
- **Fix.** Those characters are refused, and the crate `yore` reads the Latin code pages. A byte that both encodings define, such as that of `é`, still cannot show which is meant, so the advice names both.
- **Test.** `a_console_s_code_page_is_read_and_not_taken_for_that_of_windows`.
