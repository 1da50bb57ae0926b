# U5. A restore brought a withdrawn study back, unless its steward remembered it in time

- **Found by** a model.
- **How it showed.** By reading: stewards keep no receipts, and `reopen` took the operator's word that they had withdrawn their studies again.
- **Cause.** No party asked the stewards.
- **Fixed.** Wherever hospitals are asked, a steward's approvals exit 3 until that steward has run `steward confirm` with its code. The withdrawal of a batch that has left no receipt on any machine is still known only to the hospital's own records.
- **Tests.** `nothing_comes_back_unasked_when_all_three_go_back`.
