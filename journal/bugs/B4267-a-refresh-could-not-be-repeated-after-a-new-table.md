# B4267: a refresh that was in could not be repeated after a table was added

The repeat was refused for lacking the table, and so gave no receipt. That check is now left out if the parties have the name.

Fixed. The test is `a_refresh_that_is_in_can_be_repeated_after_a_table_is_added`.
