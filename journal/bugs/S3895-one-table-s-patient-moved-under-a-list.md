# S3895. One table's patient column moved under a standing list

- **Found by** a model's test of the operators' tools, on running nodes.
- **How it showed.** The list went on matching the old column. The withdrawn patient's rows came in, and another patient's were dropped.
- **Cause.** The change was refused only if no table kept its patient column.
- **Fix.** It is refused if any table that the list reaches loses its own, also one that was added after the list.
- **Test.** `no_table_s_patient_moves_while_a_list_stands`.
