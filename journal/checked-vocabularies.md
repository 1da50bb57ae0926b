# No byte of a vocabulary is used unchecked

A vocabulary's name is the hash of the whole file, which may have gigabytes. A query reads a few pages, in a planner that is a process of its own.

`Library::check` reads the file once, and hashes both the whole and each page of 4 KiB. Only if the whole matches the name does it write the pages' digests, to `NAME.pages`.
SQLite reads through a VFS that compares each page with its digest. So a page that is used equals one of a file that matched its name. Damage to either file fails the read, and the reader has the library check or fetch the file again.
This guards against faults of a disk. Whoever can write both files is the machine's own user.

| not chosen | why |
| --- | --- |
| Hash the whole file for each query | Seconds for each plan at Athena's size, and the page could still be read differently afterwards |
| Checksums inside the pages | Every vocabulary would get a new name, which all parties must sign |
| The crate `sqlite-plugin` | A general VFS, where five short read-only functions do |

**Cost.** 0.4% more disk, a hash for each page that is read, and one more file with `unsafe`.
