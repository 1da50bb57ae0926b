# Faults, erasure and restores at full size

## The questions

They were written before any machine was borrowed. A network of 75 million rows takes all the disk and memory of one machine of 32 cores, and one machine has no real power cut.

1. With power cuts and destroyed machines during the first load, a night with corrections and a withdrawal, is anything confirmed lost, or any answer wrong?
2. Does an erasure end in the promised time beside queries, is the patient then gone, and what waits behind it?
3. Do a backup, a party's rebuild and a restore of two parties work at that size, by the manual and the printed advice alone?
4. What are the peaks of the workers' and coordinators' memory in each of those?
5. Does a live upgrade from 0.4.0 work there, with a rollback? What happens while etcd has no majority?
