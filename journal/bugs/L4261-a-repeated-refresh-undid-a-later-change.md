# L4261: the repeat of an interrupted refresh undid a later change

A refresh was interrupted while it sent its shares, a nightly upload was acknowledged, and the same refresh was run again, as the manual advises. It exited 0, and the upload's rows were gone.

Each run asked anew for the hospital's last change. The resume token now keeps the answer of the first try at the same rows, so the repeat is refused. The refusal spends the token.

Fixed. The test is `the_repeat_of_an_interrupted_refresh_undoes_no_change_that_came_between`.

That fix had gaps, and [L5000](L5000-a-refresh-that-exited-3-dropped-a-later-night.md) has replaced it.
