# U27 (open). Twenty billion rows cannot run, and repairs pass through the coordinators

- **Found by** a model's review of 0.4.0, from [the runs on many workers](../many-workers.md).
- **How it shows.** Some queries cannot be planned at that size, and a party's rebuild is bound by its coordinator's link. At 75 million rows a rebuild [took 227 s](../faults-at-full-size.md).
- **A fix** needs the exchanges in two steps of [U22](U22-a-large-exchange-is-slow.md), and repairs between workers. Neither was begun.
- **Test.** None. It needs hundreds of workers.
