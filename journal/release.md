# A release that each party can rebuild

**Problem.** Researchers had to install Rust and compile for minutes before their first query. And whoever supplies the binary of all three parties can read
everything, so an operator must be able to check a binary against the source.

**What we chose.** `scripts/release` unpacks the last commit into a new folder, and has maturin build a wheel that holds only the command. The archive takes its binary from that wheel, after
`pip` has installed it, so there is one build and the wheel is tried each time. Paths are remapped for rustc and for the C compiler, and all times are the commit's.

Two builds in different folders, half an hour apart and on one machine, gave the same wheel and the same archive, with no path of the machine in the binary. The wheel has 46 MB.
The wheel in a new environment, and `cargo install --locked --git` of a local clone, each ran `trefoil demo` outside the checkout.
We have not compared builds on two machines. The C compiler is the machine's, and builds SQLite and the TLS library, so another Debian release will give other bytes.

**Not chosen, on paper.** A build in a pinned container would fix the C compiler too, but needs a registry that an operator must then trust as well. A static build against musl would run on older systems, where ours
needs glibc 2.34; its `memcpy` is said to be slower, and we have not measured that. There are no wheels for macOS or Windows.

**Dependencies.** `cargo deny` passes for licences, bans and sources. Its check of advisories needs GitHub, which our machines cannot reach, so **it has never been run**.
