# X2606. `fetch` and `remerge` hung while a store was read-only

- **Found by** a model's review of failing stores and catalogs.
- **How it showed.** Neither had ended after 130 s.
- **Cause.** A coordinator repeated the writing of a result without telling whoever waited. Only hospitals heard that a store refuses writes.
- **Fix.** Once the writes of a result or of its end have failed for 10 s, `fetch` exits 3, and the ticket stays good. All three parties give `remerge` the obstacles that they give an upload.
- **Test.** `fetch_and_remerge_say_which_store_refuses_writes`.
