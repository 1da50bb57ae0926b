# W4265: an interrupted upload counted twice after a refresh

The repeat got a new stamp, and so went in on top of a refresh that had its rows.

The resume token now keeps the hospital's last refresh at the first try. The repeat exits 2 if there is a later one, and spends the token. Without the token it is a new upload.

Fixed. The test is `the_repeat_of_an_interrupted_upload_adds_nothing_after_a_refresh`.
