# Disks that tell nothing

Two of a chunk's three shares are seeds, so some 800 stolen bytes of one store gave a corrupt party two thirds of the rows. And raw shares were never drawn again, so stores that were stolen years apart combined.

## The cipher

A query reads a few planes of an object of tens of megabytes, so any range must be readable alone.

| way | why not |
| --- | --- |
| leave it to the disk or to S3 | guards against a stolen disk, but not a leaked bucket, a backup or the store's operator |
| AES-GCM over blocks of 64 KiB | a second check of bytes that the commitments check already, and ranges must be widened to blocks |
| counter mode, with the file's name as the nonce | keeps every length, and needs no header. But checkpoints, results and pages are written twice under one name with other contents |
| **counter mode, with a random nonce in a header of 24 bytes** | chosen. A share's header is read first anyway, so it costs no further request. A checkpoint's read costs one |

Gates, bytes and rounds are as before, and a plane is decrypted once, on its way into a worker's cache. Queries have not been timed with and without it.

A file without the header is read as it is, so an old store needs no conversion, and a refresh converts it.

A node with the wrong key would take every file for damaged, fetch it again, and write it under its own key, while its neighbours did the same the other way. So the store notes its key's fingerprint. That note is
written twice over, because the tests of damage alter every file, and damage must not stop a node.

I first gave a party that had lost its keys a new key for its store with the rest. The rehearsal of that loss then failed: the store was still there, under the old key. That key is in the nodes' settings, and now stays.

## Refreshing

I expected a new protocol. But a merge's outputs are stored under fresh seeds already, and erasing patients had needed a way to rewrite raw batches and retained snapshots. A refresh is that rewrite with no list, and takes no gate.
The schedule keeps no state, since a folder's name says in which snapshot it was written. Each share is refreshed when it comes of age, and not all on one day, which spreads the work.

## Backups

A backup need not be consistent to restore one party, which fetches what it lacks from the others. It must be for all three, so the copy is repeated until no snapshot has come during a pass. Deleting from the backup what the store has deleted
lets erasure reach it, and is also the way to lose everything if it is run on an emptied party. So it refuses a catalog that is older than itself.
A restore at first accepted a catalog that held only what the backup did, so that it could be taken up again. The test under load showed that a running party's catalog can be just that, so now it must be empty.
