# B2519. A template does not allow its own query

**Found by** a model's review of the policy, on running nodes.

**How it showed.** A signed text was refused if it had `CURRENT_DATE`, or a parameter that came through the proxy.

**Cause.** Clients write a date and casts into the text, and a placeholder took only a bare constant.

**Fix.** A placeholder takes a constant with a type, and `CURRENT_DATE` a date within a day of the party's. A template must still spell out a view.

**Test.** `a_template_allows_what_clients_make_of_it` in `policy/src/template.rs`.
