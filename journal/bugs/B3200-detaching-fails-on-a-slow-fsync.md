# B3200. `CREATE TABLE` and `--detach` exit 3 on a slow `fsync`

**Found by** a model's test of the fixes of hangs.

**How it shows.** They fail with stalls of 25 s, which queries, uploads and `fetch` now outlast. It is the rest of K1870.

**Cause.** By reading, `client/src/retention/mod.rs` and `query.rs` give those requests 16 s.

**Open.** No fix was tried. The coordinator could say that it is still writing.
