# X212. Half-sent gate messages could take 32 GiB of a worker's memory

**How it showed.** By reading the fix of [X86](X86-another-partys-connections.md): each of a corrupt party's 8,192 gate connections could hold all but the last byte of a message of 4 MiB.

**Cause.** A message counted against its line only once it was whole.

**Fix.** A party's long gate messages share 512 MiB while they arrive, as its control messages do. One that stands still for two minutes loses its connection, so paused workers keep no room.

**Test.** `long_gate_messages_on_their_way_in_share_their_party_s_room` in `wire/src/mesh/mod.rs`. None waits out the two minutes.

**Cost.** A semaphore for each long message. Each connection still has a thread and some 200 KiB of buffers.
