# W5001. An upload that exited 3 counted twice after a refresh

- **Found by** a model that read the ledger and the client. It is the commonest case of U11.
- **How it showed.** A night's upload exited 3 while a party was away. The hospital refreshed with an export that had that night, and repeated the upload. The table had 200 rows in place of 150.
- **Cause.** The client knew of an earlier try only by its resume token, as in L5000. Its one refusal also spent the token, so a second repeat went in.
- **Fix.** [A change has its place from its first start](../places-from-the-start.md), and the parties refuse every repeat.
- **Tests.** Those of L5000, and `a_refresh_s_repeat_with_a_newer_export_ends_the_uploads_that_began_before_that_repeat`.
