# B4461. `REFRESH EXTRACT` answered with the tag `REFRESH TABLE`

Both spellings are one statement, which did not keep the word that was written. It now does.

Fixed. The test is `a_refresh_answers_with_the_tag_that_was_written`.
