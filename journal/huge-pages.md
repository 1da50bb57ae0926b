# Huge pages, and a pool of planes that did not help

**Problem.** In the busiest hour at full size, `perf` gave a sixth of the busy time to one kernel function, which clears new
pages. The nodes peaked at 51,611 MiB. A worker at rest held 6.5 GB against an allowance of 5.6, so it gave its free memory back
every two seconds, and faulted it in again.

**Our guess** was that planes are made by one thread and dropped by another, so that each thread's heap hoards them. The remedy would
be one pool for all threads. We built that as an allocator in front of mimalloc, which never holds more than was once in use (8cba61f).

All on one stored snapshot of 75 million rows, on a quiet 32-core Xeon, with the network restarted for each row. Each figure is the
mean of two runs after a first: seconds of wait, and of the kernel's time in all nodes.

| | `comorbidity` | `cost_by_exposure` | `drug_after_diagnosis` | `new_users` | peak MiB |
| --- | --- | --- | --- | --- | --- |
| as it was | 1.63; 5.9 | 2.83; 23.7 | 1.20; 5.3 | 1.39; 8.0 | 34,383 |
| the pool, in place of keeping freed memory | 2.26; 24.1 | 2.98; 24.1 | 1.30; 7.2 | 1.40; 7.9 | 42,784 |
| the pool, and nothing ever given back | | 2.96; 27.1 | 1.32; 7.8 | | |
| **no huge pages** | 1.82; 8.9 | 2.45; 9.9 | 1.25; 5.7 | 1.39; 6.7 | 33,340 |
| no huge pages, the pool, and freed memory kept | 1.67; 7.1 | 2.39; 9.3 | 1.27; 6.8 | 1.45; 7.1 | 35,008 |

The guess was wrong: the pool gained nothing that we could tell from the noise, and was taken out. What did help was to turn huge
pages off. Our explanation, which we did not check further: a stage starts hundreds of threads, each heap takes a page of its own for
each size, and a huge page is cleared whole however little of it is used.

It is a trade. `comorbidity` alone is a tenth slower without them, and `cost_by_exposure`, which sets the p95, is an eighth faster. So we
also started those four queries 0.6 s apart, four times over. The waits of `cost_by_exposure`, which came first:

| | cold | then | peak MiB |
| --- | --- | --- | --- |
| huge pages | 15.5 s | 4.8, 3.4, 3.2 | 41,754 |
| none | 6.8 s | 2.7, 2.8, 2.9 | 35,644 |

Each was run once, with huge pages first. They are now off. An earlier try had shown no difference
([full-size](full-size.md)), but it was made on a query that used far less memory.
