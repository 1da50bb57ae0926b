# Writes that land after an erasure

## The problem

`withdraw --wait` ended with a listing that found nothing. But a listing says nothing of a write that is still on its way. That showed three times:
a paused worker ([S5504](bugs/S5504-a-paused-worker-writes-after-an-erasure.md)), a killed one ([S6220](bugs/S6220-a-finished-query-kept-its-files.md)), and a slow S3 server ([S6221](bugs/S6221-a-cut-landed-after-an-erasure.md)).
`LateWrites` remembered who might still be writing, swept after them for 10 s, and waited for saves until they timed out after 30 s. A takeover or a delay of 40 s defeated it.
By reading, the coordinator's own writes for uploads and repairs had the same hole, and nothing swept after those.

## The invariant

Once a party has confirmed an erasure, no write that was begun before brings a share of those patients back. [The store's README](../crates/store/README.md#late-writes) has the argument.

## The options

All but the last were weighed on paper.

| option | verdict |
| --- | --- |
| Wait until every write is answered | A dead worker never answers, and a server's error does not say that the write will not happen |
| A lease, checked before each write | The pause comes between the check and the write |
| Write under a temporary name, and let the coordinator publish it | The late temporary file has the shares |
| On S3, a placeholder and then a write with `If-Match` | It needs no new format. But Google's server and some others lack the condition, a server may test it before it stalls, and a late placeholder could replace a sound object |
| On S3, uploads in parts, which the erasure aborts | AWS says that a part which is on its way may be stored after the abort |
| One key for each folder or job | A folder of timelines loses some datasets and keeps others, so its key outlives the patients. One key for each dataset would need a deletion that works out which keys the only shares still need |
| Keys in the catalog | Neither etcd nor SQLite erases, and the store would no longer be enough to rebuild a party |
| Encrypt in folders too | It would be one mechanism and not two. But a file system can refuse the write outright, at no cost and with no new format |
| **A claim for each file, and one permit for the store** | Chosen. A key lives and dies with its object, so deletion and its proof are the old code, and the key's home erases exactly as well as the shares' does |

- **The key's own write can be late,** which the first sketch missed. The library repeats a request, and we hedge it. A second copy of the key could land after the erasure, beside a late object. So a key counts only if it was sent once.
- **A key's file has a random name.** With a fixed one, a late first try would replace the key of a confirmed share.
- **We took a random key for each write to be harmless,** and saw a late write's landing on a later one as rare and repairable. A test of real processes lost a batch by it ([L6700](bugs/L6700-a-late-write-replaced-a-confirmed-share.md)). So the claim is now only a mask for a key that never changes.
- **One permit, and not one for each job.** A short query would otherwise wait for a write to the store.
- **The permit is a file that must exist,** and not a number that must not have risen. A number begins again when the store is lost.
- **Two searches.** With one, a job could end between the renewal and the search, and keep a valid permit.
- **Workers keep headers,** which had never been stale. Now a repair may seal an object, so a failed read looks at the header again.

## What it costs

These are counted, and not timed.

| | before | now |
| --- | --- | --- |
| a write to a folder | | one more look at a file |
| requests to write an object on S3 | 1 | 4, in three round trips |
| to read one, or its header | 1 | 2. Planes take no more, once a worker has the header |
| to write, read and delete a checkpoint on S3 | 2, 2, 2 | 4, 3, 3 |
| files for each object on S3 | 1 | 3, so listings of objects are three times as long |
| censuses at the end of `--wait` | 1 | 2 |

Sealing takes one pass of AES and one copy of the object. A store that is emptied under running nodes takes no shares for up to a second. After a takeover, a job's writes wait until it is opened again.
