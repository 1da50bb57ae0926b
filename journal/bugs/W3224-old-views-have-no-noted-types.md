# W3224. Views and tables of 6f922d06 keep W2220 and W2225

**Found by** a model's test of the fixes of saved tables.

**How it shows.** An old view changes its meaning with a column's type. An old table keeps its `CURRENT_DATE` at a refresh.

**Cause.** Their notes have neither the types nor the first text.

**Open.** The changelog says to make them again. The client could note the types at their first use.
