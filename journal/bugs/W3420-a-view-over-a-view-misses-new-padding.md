# W3420. A view over a replaced view missed a wider CHAR

- **Found by.** A model's review of the fixes of saved tables.
- **How it showed.** After `CHAR(2)` became `CHAR(4)`, the inner view was refused and replaced. Nothing refused the outer one, though its `LIKE` now saw other padding.
- **Cause.** A view's columns are all of one type of text.
- **Fix.** A view notes the type of each of the network's text columns that it may read, through other views too.
- **Test.** `transactions::a_view_over_a_replaced_view_notices_new_padding`.
