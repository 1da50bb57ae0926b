# L4261: the repeat of an interrupted refresh undid a later change

A refresh was interrupted while it sent its shares, a nightly upload was acknowledged, and the same refresh was run again, as the manual advises. It exited 0, and the upload's rows were gone.

Each run asked anew for the hospital's last change. The resume token now keeps the answer of the first try at the same rows, so the repeat is refused. The refusal spends the token.

Fixed. The test is `the_repeat_of_an_interrupted_refresh_undoes_no_change_that_came_between`.

**A limit of the design.** On another machine, or once the work folder is emptied, the same command is a new refresh. It then does what a refresh promises, and makes the rows those of its export. Nothing in a file says when it was exported.
