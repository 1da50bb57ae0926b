# X250. One party could keep `trefoil batches` listing for ever

- **How it showed.** By reading. A party that answers each request for a page with more batches, called lost and so unsigned, kept the client going, and its memory growing.
- **Cause.** Only an empty page ended the list.
- **Fix.** A party's list has at most 256 pages and 256 MiB. Beyond that the party is named as cheating.
- **Test.** `one_partys_list_cannot_go_on_for_ever`.
- **Cost.** One hospital can list 255,000 batches.
