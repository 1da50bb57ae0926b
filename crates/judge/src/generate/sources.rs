//! Tables, derived tables and joins.

use super::*;
use Kind::{Date, Decimal, Integer, Patient, Text};

const TABLES: [(&str, &[(&str, Kind)]); 3] = [
    (
        "encounters",
        &[
            ("patient_id", Patient),
            ("dx_group", Integer),
            ("admit_date", Date),
            ("enc_type", Text),
            ("hospital_id", Integer),
            ("length_of_stay", Integer),
            ("dx_code", Text),
            ("charge", Decimal),
            ("provider_id", Integer),
            ("encounter_id", Integer),
        ],
    ),
    (
        "medications",
        &[
            ("patient_id", Patient),
            ("drug_id", Integer),
            ("start_date", Date),
            ("days_supply", Integer),
            ("hospital_id", Integer),
            ("encounter_id", Integer),
        ],
    ),
    (
        "patients",
        &[
            ("patient_id", Patient),
            ("sex", Text),
            ("birth_year", Integer),
            ("race", Text),
            ("death_date", Date),
            ("zip3", Integer),
            ("hospital_id", Integer),
        ],
    ),
];

impl Generator<'_> {
    /// One member of a FROM clause, and its columns.
    pub(super) fn source(&mut self) -> (String, Vec<Value>) {
        let table = if !self.ctes.is_empty() && self.choices.chance(15) {
            let Cte { name, table } = self.choices.pick(&self.ctes);
            Table { sql: name, ..table }
        } else if self.spend(35) {
            let table = self.derived();
            let sql = if self.choices.chance(50) { self.name("w") } else { format!("({})", table.sql) };
            if !sql.starts_with('(') {
                self.ctes.push(Cte { name: sql.clone(), table: table.clone() });
            }
            Table { sql, ..table }
        } else {
            let (name, columns) = TABLES[self.choices.weighted(&[5, 4, 2])];
            let column = |&(name, kind): &(&str, Kind)| Value {
                sql: name.to_owned(),
                kind,
                pool: crate::data::pool(name),
            };
            let more = [("is_checked", Kind::Boolean), ("recorded_at", Kind::Timestamp)];
            let columns = columns.iter().chain(more.iter().filter(|_| self.has_every_type));
            Table { sql: name.to_owned(), columns: columns.map(column).collect() }
        };
        let alias = self.name("t");
        let columns = table.columns.iter().map(|column| column.with(format!("{alias}.{}", column.sql)));
        (format!("{} {alias}", table.sql), columns.collect())
    }

    /// A public table of values that `like` may have, some perhaps twice, each with a label.
    pub(super) fn code_list(&mut self, like: &Value) -> (String, Vec<Value>) {
        let (alias, labels) = (self.name("t"), &["low", "high", "odd"]);
        let mut rows = Vec::new();
        for _ in 0..=self.choices.below(4) {
            let code = if self.choices.chance(5) && !rows.is_empty() {
                "NULL".to_owned()
            } else {
                self.literal(like)
            };
            rows.push(format!("({code}, '{}')", self.choices.pick(labels)));
        }
        let columns = vec![
            like.with(format!("{alias}.code")),
            Value { sql: format!("{alias}.label"), kind: Text, pool: labels },
        ];
        (format!("(VALUES {}) {alias} (code, label)", rows.join(", ")), columns)
    }

    /// Joined tables, and conditions on them.
    pub(super) fn block(&mut self) -> Block {
        let (mut from, first) = self.source();
        let (mut tables, mut terms) = (vec![first], Vec::new());
        // A comma binds less tightly than JOIN, and USING needs all earlier patients merged.
        let style = self.choices.weighted(&[6, 1, 1]);
        while self.spend(55) {
            let (partner, (source, joined)) = (self.choices.pick(&tables), self.source());
            let (ours, theirs) = self.keys(&partner, &joined);
            let mut on = vec![format!("{theirs} = {ours}")];
            on.extend(self.relation(&partner, &joined));
            if self.choices.chance(40) {
                on.push(self.simple_condition(&joined));
            }
            let kind =
                ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"][self.choices.weighted(&[24, 10, 1, 1])];
            if style == 0 {
                from += &format!("\n  {kind} {source} ON {}", on.join(" AND "));
                if kind == "LEFT JOIN" && self.choices.chance(25) {
                    terms.push(format!("{theirs} IS NULL"));
                }
            } else {
                from += &if style == 1 {
                    format!(", {source}")
                } else {
                    format!("\n  {kind} {source} USING (patient_id)")
                };
                terms.extend(on.drain(style - 1..));
            }
            tables.push(joined);
        }
        if style != 1 && self.choices.chance(8) {
            let value = self.attribute(&tables[0]);
            let (codes, columns) = self.code_list(&value);
            let kind = self.choices.pick(&["JOIN", "LEFT JOIN"]);
            from += &format!("\n  {kind} {codes} ON {} = {}", columns[0].sql, value.sql);
            tables[0].extend(columns);
        }
        for _ in 0..self.choices.weighted(&[3, 5, 2]) {
            let table = self.choices.pick(&tables);
            terms.push(self.condition(&table));
        }
        let filter =
            if terms.is_empty() { String::new() } else { format!("\nWHERE {}", terms.join(" AND ")) };
        Block { sql: format!("FROM {from}{filter}"), tables }
    }

    /// `SELECT <modifier> <values> <rest>`.
    pub(super) fn select(&mut self, modifier: &str, values: &[Value], rest: &str) -> Table {
        let names = values
            .iter()
            .enumerate()
            .map(|(place, _)| if place == 0 { "patient_id".to_owned() } else { self.name("v") });
        let columns: Vec<_> = values.iter().zip(names).map(|(value, name)| value.with(name)).collect();
        let items: Vec<_> = values
            .iter()
            .zip(&columns)
            .map(|(value, name)| format!("{} AS {}", value.sql, name.sql))
            .collect();
        Table { sql: format!("SELECT {modifier}{} {}", items.join(", "), rest.replace('\n', " ")), columns }
    }

    fn derived(&mut self) -> Table {
        let block = self.block();
        let columns = block.columns();
        let date = self.column(&block.tables[0], &[Date]);
        let mut values = vec![columns[0].clone()];
        match self.choices.weighted(&[
            3,
            8,
            5,
            2,
            1,
            self.if_general(2),
            self.if_general(1),
            self.if_general(2),
        ]) {
            7 => self.reading_sorted(&block),
            0 => {
                values.extend(date);
                values.push(if self.spend(50) {
                    self.scalar_subquery(&block.tables[0])
                } else {
                    self.value(&columns)
                });
                let distinct = self.choices.pick(&["", "DISTINCT "]);
                self.select(distinct, &values, &block.sql)
            }
            1 => self.grouped(&block, date),
            2 => self.windowed(&block, date),
            3 => self.set_operation(&block, date),
            4 => {
                values.extend(date.into_iter().chain([self.attribute(&columns)]));
                let rest = format!("{} ORDER BY {}", block.sql, self.ordering(&values));
                self.select(&format!("DISTINCT ON ({}) ", values[0].sql), &values, &rest)
            }
            5 => {
                let key = self.value(&columns);
                let rest = format!("{} GROUP BY 2", block.sql);
                let values =
                    [values[0].with(format!("MIN({})", values[0].sql)), key, self.aggregate(&columns)];
                self.select("", &values, &rest)
            }
            _ => {
                values.push(self.attribute(&columns));
                let rest = format!(
                    "{} ORDER BY 2{}, 1 LIMIT {}",
                    block.sql,
                    self.direction(),
                    self.choices.pick(&[5, 1, 20])
                );
                self.select("", &values, &rest)
            }
        }
    }

    /// A query that has no order but that of its subquery.
    fn reading_sorted(&mut self, block: &Block) -> Table {
        let columns = block.columns();
        let values = [columns[0].clone(), self.attribute(&columns)];
        let form = self.choices.below(3);
        // DISTINCT ON would sort again, and lose the order, unless the patients ascend.
        let keys = if form == 0 { ["1, 2", "1"] } else { ["2", "1"] };
        let rest = format!("{} ORDER BY {}{}, {}", block.sql, keys[0], self.direction(), keys[1]);
        let Table { sql, mut columns } = self.select("", &values, &rest);
        let from = format!("FROM ({sql}) {}", self.name("t"));
        match form {
            0 => self.select("DISTINCT ON (patient_id) ", &columns, &from),
            1 => {
                let rest = format!("{from} WHERE {} LIMIT 4", self.simple_condition(&columns));
                self.select("", &columns, &rest)
            }
            _ => {
                columns.push(self.window_function(&columns, "", true));
                self.select("", &columns, &from)
            }
        }
    }

    fn ordering(&mut self, values: &[Value]) -> String {
        values.iter().map(|value| format!("{}{}", value.sql, self.direction())).collect::<Vec<_>>().join(", ")
    }

    /// A row for each patient, or for each patient and further key, mostly with an index date.
    fn grouped(&mut self, block: &Block, date: Option<Value>) -> Table {
        let columns = block.columns();
        let mut values = vec![columns[0].clone()];
        if self.choices.chance(25) {
            values.push(self.value(&columns));
        }
        let (keys, mut rest) = (values.len(), format!("{} GROUP BY {}", block.sql, list(&values)));
        if let Some(date) = date.as_ref().filter(|_| self.choices.chance(15)) {
            values.push(self.span(date, &columns));
        }
        if self.choices.chance(self.if_general(20)) {
            values.push(self.rank_among_groups(&values[..keys], &columns));
        }
        if let Some(date) = date.filter(|_| self.choices.chance(75)) {
            values.push(date.with(format!("{}({})", self.choices.pick(&["MIN", "MIN", "MAX"]), date.sql)));
        }
        for _ in 0..self.choices.below(3) {
            values.push(self.aggregate(&columns));
        }
        if self.choices.chance(25) {
            rest += &format!(" HAVING {}", self.having(&columns));
        }
        self.select("", &values, &rest)
    }

    fn windowed(&mut self, block: &Block, date: Option<Value>) -> Table {
        let columns = block.columns();
        let mut partition = vec![if self.choices.chance(self.if_general(60)) {
            self.attribute(&columns)
        } else {
            columns[0].clone()
        }];
        if self.choices.chance(15) {
            partition.push(self.attribute(&columns));
        }
        let mut order = vec![date.unwrap_or_else(|| self.attribute(&columns))];
        let by_row = self.choices.chance(65);
        if self.choices.chance(30) {
            order.push(self.attribute(&columns));
        }
        if by_row && partition[0].kind != Patient {
            order.push(columns[0].clone());
        }
        let over = format!("PARTITION BY {} ORDER BY {}", list(&partition), self.ordering(&order));
        let mut values = vec![columns[0].clone()];
        values.extend(partition.iter().chain(&order).filter(|value| value.kind != Patient).cloned());
        let known = if by_row { values.clone() } else { columns };
        for _ in 0..=self.choices.below(2) {
            values.push(self.window_function(&known, &over, by_row));
        }
        if !by_row && self.choices.chance(50) {
            let range = format!(
                " ORDER BY {} RANGE BETWEEN INTERVAL '30 days' PRECEDING AND CURRENT ROW",
                order[0].sql
            );
            let range = if order[0].kind == Date && self.choices.chance(30) { &range } else { "" };
            values.push(Value::new(
                format!("COUNT(*) OVER (PARTITION BY {}{range})", list(&partition)),
                Integer,
            ));
        }
        self.select("", &values, &block.sql)
    }

    fn set_operation(&mut self, first: &Block, date: Option<Value>) -> Table {
        let second = self.block();
        let mut sides = [vec![first.tables[0][0].clone()], vec![second.tables[0][0].clone()]];
        if let (Some(ours), Some(theirs), true) =
            (date, self.column(&second.tables[0], &[Date]), self.choices.chance(50))
        {
            sides[0].push(ours);
            sides[1].push(theirs);
        }
        let operators = ["UNION ALL", "UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"];
        let operator = operators[self.choices.weighted(&[4, 4, 4, 4, 1, 1])];
        let rest = format!("{} {operator} SELECT {} {}", first.sql, list(&sides[1]), second.sql);
        self.select("", &sides[0], &rest)
    }
}
