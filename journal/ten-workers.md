# Ten workers a party, on real stores

## The questions

These were written before any machine was borrowed. One machine has no slow store and no uneven links, so it cannot answer them.
Ten workers with 100 million rows have as many rows each as 100 workers with a billion, so this is the smallest cluster whose workers and stores are loaded as they will be.

1. With etcd, S3 and three sites 5 ms apart, do the load, a night and the hour's queries work, and are the answers right? Stored moves and the patients' timeline have never run on S3.
2. Does the store keep up with the checkpoints, and how much disk does it need?
3. Do exchanges fill the links?
4. What breaks when a worker is killed?
5. What will a billion rows cost, in machines, disk and core-hours?
