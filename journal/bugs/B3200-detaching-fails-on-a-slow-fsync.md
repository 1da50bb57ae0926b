# B3200. `CREATE TABLE` and `--detach` exited 3 on a slow `fsync`

- **Found by** a model's test of the fixes of hangs.
- **How it showed.** They failed with stalls of 25 s, which queries, uploads and `fetch` outlasted.
- **Cause.** The client gave those requests 16 s, even while the coordinator gave signs of life.
- **Fix.** Every request about a table, a lease or a ticket has 90 s. A silent party is still given up within seconds. One that has used up its time has 8 s for the next request, so that undoing a failed call does not double its length.
- **Test.** `a_party_that_is_slow_to_write_is_waited_for`.
- **Cost.** On a disk that hangs, such a call exits 3 after about 100 s, and no longer after 16.
