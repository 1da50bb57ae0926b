# W3900. A console rule tested only each patient's first date

- **Found by** a model's test of the clients, on running nodes. 6f922d06 has it too.
- **How it showed.** On a table that is indexed by the patient alone, "any on day -365 to -1" kept 20 patients of 60.
- **Cause.** Each date of such a table was taken for a fact about the person, like that of death.
- **Fix.** It is one only if the table's key is the patient. Otherwise any row meets the window.
- **Cost.** A table of persons that declares no key now gets `EXISTS` too, and so the date of any hospital counts.
- **Test.** `any_row_meets_a_window_whatever_the_table_s_key`. [W4008](W4008-a-rule-tested-the-first-date-under-a-key.md) removed the exception for keys.
