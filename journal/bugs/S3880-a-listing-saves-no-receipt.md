# S3880, S3898. `batches` saved no receipt for a change that it listed

**Found by** two models' tests, of the core and of the operator's tools.

**How it showed.** A list of patients went in after its command was interrupted, and `batches` showed it. After a restore, `batches` exited 0 and confirmed, `reopen` passed, and the patients were back.

**Cause.** Only a change's own command saved its receipt.

**Fix.** A listing saves each acknowledgment whose loss no file would show, with its effect and schema. The file has the usual form, and a name that ends in `.listed.json`. So copying it to another machine overwrites nothing, and a command's own file counts in its place.
A machine with no receipts saves none while a party waits for `reopen`, or its next listing would confirm what it cannot know.

**Limit.** A change that no command and no listing has seen acknowledged still has no receipt.

**Test.** `receipts::a_listing_saves_the_receipts_that_no_command_has_saved`.
