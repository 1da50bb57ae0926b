# X5050. A large batch could not be withdrawn if few rows stayed

- **Found by** a model that tested 295a1301 at size.
- **How it showed.** 1.1 million rows were withdrawn beside 500, and that had not ended after 120 s. Coordinators passed 4 GB if only 10 rows stayed.
- **Cause.** `Purge::apply` cut all rows into the chunks of those that stay, which can be 64 rows long. The slots of a shuffle grow with the square of the chunks.
- **Fix.** `Extent::len_beside` gives rows the chunks of the table that they meet only if that makes few chunks, or at most twice their usual number. The chunks change in the last move. Ordinary nights keep their plans.
- **Test.** `ingest/tests/timeline/lopsided.rs`, which bounds tasks and the plan's bytes without running them, and checks the rows on plain bits.
