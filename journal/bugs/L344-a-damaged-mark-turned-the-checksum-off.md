# L344. A flipped bit in a cell's mark turned its checksum off

**How it showed.** By attacking the fix of [L320](L320-a-flipped-bit-in-a-catalog-was-believed.md), with bits flipped in one catalog after another on a running network. After some rounds `audit` exited 4, a kept snapshot was "lost",
and a sound result was deleted (P29, P41, P44, P63). It takes two flipped bits in one cell, at any distance in time.

**Cause.** A cell whose mark was damaged was read as sound, and so was never written again. With a second flipped bit neither sum nor mark fitted, and it passed for an earlier release's, which is read as it is.

**Fix.** Five of the mark's eight bytes make it a mark, and a cell with a damaged mark is damaged.

**Test.** `a_cell_whose_mark_is_damaged_too_does_not_pass_for_an_old_one` in `store/src/catalog/checked.rs`.

**Cost.** An earlier release's cell that ends in random bytes is taken for damaged once in 2^34. Damage that wipes out half the mark and more of the cell still passes for an old cell, for as long as those must be read.
