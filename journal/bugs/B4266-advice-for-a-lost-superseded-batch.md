# B4266 (open in part). a lost superseded batch was to be uploaded again

That is refused, and only its withdrawal works. `withdraw --wait`, `status` and the manual now say so. `batches` still does not read such a batch.

Partly fixed, with no test.
