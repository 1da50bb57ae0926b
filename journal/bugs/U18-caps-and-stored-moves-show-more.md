# U18 (a limit). A binding cap shows its setting's count, and a stored move keeps one order

- **Found by** a model's review of 0.4.0. [The threat model](../../docs/security.md) states both, and neither was changed.
- **A cap.** The padded size is public, and must be large enough for the cap to hold. The least such size follows the capped count. Any rule that hides that count must pad every batch as if all its rows were of that setting, and a cap would then save nothing.
  Coarser steps would blur the count and not hide it, at the price of more rows in every query. That was not tried.
- **A stored move** is quick just because its order is drawn once for a snapshot. A fresh order for each query is a shuffle, which [costs far more](../stored-moves.md). Messages never depend on it, and leaks by time or cache are outside the threat model.
- **Test.** None, since no promise is broken.
