# The baseline: sorting for every join

The baseline is commit 4e32fa3. It answers every join by sorting. The sort path and the scan rules were
developed side by side, and this is the last commit without scans. It is for measuring only: it has the hole, an
attempt's name used twice, that cf0f2d4 closed (`security-review.md`).

## Against the timeline

`drug_after_diagnosis`, end to end from the client and compared with DuckDB's answer, on a machine that ran nothing
else: 32 cores of AMD EPYC, all nodes on it, 2 workers a party, 5 ms each way, proofs on. The two commits ran in
turn, three times each, with new data each time. Every answer was right.

| commit | encounters | seconds | bytes a row | rounds | peak memory, GiB | load, s | night, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4e32fa3 | 1 million | 26.2, 26.0, 26.1 | 3,893 | 3,701 | 16.2, 16.1, 16.4 | 11.2, 11.0, 11.0 | 5.3, 5.2, 5.3 |
| 4e32fa3 | 4 million | 55.9, 52.0, 53.0 | 4,719 | 4,879 | 19.4, 20.5, 19.9 | 35.5, 30.2, 30.6 | 9.9, 8.9, 9.2 |
| 7e38ae4 | 4 million | 0.86, 0.85, 0.86 | 26.1 | 118 | 21.8, 22.2, 21.8 | 30.1, 29.8, 30.7 | 10.4, 10.3, 10.6 |

Bytes are those of the party that sent most. Memory is the resident size of all nine nodes together, over the load,
the night and the query; so it does not tell what the query alone takes.

At 4 million, by medians, the timeline is 61 times as fast and sends 181 times fewer bytes. It pays for that with a
night that is about a second longer, and 2 GiB more at the peak. Its 118 rounds are 0.59 s of its 0.86 s.

Even the baseline at 1 million, with proofs and a delay, takes 26 s and sends 4.9 GB from each party. The figures
that we were given for CryptDough, on 18 cores with no delay and no tamper detection, are 40 s and 16 GB. We did not
run it, and our machine has more cores.
