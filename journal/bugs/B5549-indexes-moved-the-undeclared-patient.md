# B5549. A change of indexes moved the undeclared patient

- **Found by** a model that tested the operators' tools.
- **How it showed.** Every table got another first index. The policy then counted visits as patients, and showed one patient's cell.
- **Cause.** The change was refused only if some table kept its first index.
- **Fix.** It is always refused. A patient that was wrongly presumed is corrected by a declaration.
- **Test.** `no_change_of_schema_moves_the_hashing_to_another_column_unasked`.
