//! Aggregates and window functions.

use super::*;

impl Generator<'_> {
    /// An aggregate with an exact value.
    pub(super) fn aggregate(&mut self, columns: &[Value]) -> Value {
        if self.choices.chance(8) {
            return self.whole_of_aggregate(columns);
        }
        if self.choices.chance(6) {
            return self.fraction_of_aggregate(columns);
        }
        let count = |sql| Value::new(sql, Kind::Integer);
        let value = match self.choices.weighted(&[6, 1, 2, 3, 5, 1, self.if_general(1)]) {
            0 => count("COUNT(*)".to_owned()),
            1 => count(format!("COUNT({})", self.value(columns).sql)),
            2 => count(format!("COUNT(DISTINCT {})", self.value(columns).sql)),
            3 => {
                let value = self.number(columns);
                let distinct = if self.choices.chance(self.if_general(10)) { "DISTINCT " } else { "" };
                value.with(format!("SUM({distinct}{})", value.sql))
            }
            4 => {
                let value = self.value(columns);
                value.with(format!("{}({})", extreme(self.choices.pick(&["MIN", "MAX"]), &value), value.sql))
            }
            5 => {
                let function = self.choices.pick(&["BOOL_OR", "BOOL_AND"]);
                Value::new(format!("{function}({})", self.simple_condition(columns)), Kind::Boolean)
            }
            _ => self.percentile("DISC", columns),
        };
        self.filtered(value, columns)
    }

    fn filtered(&mut self, value: Value, columns: &[Value]) -> Value {
        if !self.choices.chance(15) {
            return value;
        }
        value.with(format!("{} FILTER (WHERE {})", value.sql, self.simple_condition(columns)))
    }

    fn percentile(&mut self, kind: &str, columns: &[Value]) -> Value {
        let (value, fraction) = (self.number(columns), self.choices.pick(&["0.5", "0.25", "0.75", "0", "1"]));
        value.with(format!("PERCENTILE_{kind}({fraction}) WITHIN GROUP (ORDER BY {})", value.sql))
    }

    /// An aggregate for the answer, where it need not be exact.
    pub(super) fn reported_aggregate(&mut self, block: &Block) -> Value {
        let (columns, table) = (block.columns(), self.choices.pick(&block.tables));
        let (patient, spread) = (&table[0].sql, self.if_general(2));
        let (count, inexact) = (|sql| Value::new(sql, Kind::Integer), |sql| Value::new(sql, Kind::Inexact));
        match self.choices.weighted(&[10, 8, 2, 2, 3, 1, 1, spread, spread, 6]) {
            0 => self.aggregate(&columns),
            1 => count(format!("COUNT(DISTINCT {patient})")),
            2 => count(format!("COUNT(DISTINCT CASE WHEN {} THEN {patient} END)", self.condition(&table))),
            3 => count(format!("COUNT(*) FILTER (WHERE {})", self.condition(&table))),
            4 => {
                let average = inexact(format!("AVG({})", self.number(&columns).sql));
                self.filtered(average, &columns)
            }
            5 => inexact(format!("100.0 * COUNT({}) / NULLIF(COUNT(*), 0)", self.attribute(&columns).sql)),
            6 => inexact(format!("ROUND(AVG({} % 4), 1)", self.number(&columns).sql)),
            7 => {
                let function = self.choices.pick(&["VAR_SAMP", "VAR_POP", "STDDEV", "STDDEV_POP"]);
                inexact(format!("{function}({})", self.number(&columns).sql))
            }
            8 => inexact(self.percentile("CONT", &columns).sql),
            _ => self.shown_formula(&columns),
        }
    }

    /// The days between two extreme dates of a group, which may be known not to be negative.
    pub(super) fn span(&mut self, date: &Value, columns: &[Value]) -> Value {
        let [later, earlier] = [["MAX", "MAX", "MIN"], ["MIN", "MIN", "MAX"]].map(|functions| {
            let extreme = date.with(format!("{}({})", self.choices.pick(&functions), date.sql));
            let about = if self.choices.chance(50) { std::slice::from_ref(date) } else { columns };
            let extreme = self.filtered(extreme, about);
            match self.choices.chance(20) {
                true => format!(
                    "{}({}, {})",
                    self.choices.pick(&["COALESCE", "LEAST"]),
                    extreme.sql,
                    self.literal(date)
                ),
                false => extreme.sql,
            }
        });
        Value::new(format!("({later} - {earlier})"), Kind::Integer)
    }

    /// A group's place among those of all patients. Its `keys` break the ties.
    pub(super) fn rank_among_groups(&mut self, keys: &[Value], columns: &[Value]) -> Value {
        let order = format!("{}{}", self.aggregate(columns).sql, self.direction());
        let sql = match self.choices.pick(&["NTILE(4)", "ROW_NUMBER()", "RANK()"]) {
            "RANK()" => format!("RANK() OVER (ORDER BY {order})"),
            function => format!("{function} OVER (ORDER BY {order}, {})", list(keys)),
        };
        Value::new(sql, Kind::Integer)
    }

    pub(super) fn having(&mut self, columns: &[Value]) -> String {
        let value = self.aggregate(columns);
        format!("{} {} {}", value.sql, self.choices.pick(&[">=", ">", "<=", "="]), self.literal(&value))
    }

    /// A window function of `columns`. Unless `by_row`, it gives all peers one value.
    pub(super) fn window_function(&mut self, columns: &[Value], over: &str, by_row: bool) -> Value {
        if self.choices.chance(8) {
            return self.whole_of_window(columns, over, by_row);
        }
        let (value, row) = (self.attribute(columns), usize::from(by_row));
        let (x, count) = (&value.sql, |sql| Value::new(sql, Kind::Integer));
        let rows = [
            "UNBOUNDED PRECEDING AND CURRENT ROW",
            "UNBOUNDED PRECEDING AND 1 PRECEDING",
            "CURRENT ROW AND UNBOUNDED FOLLOWING",
            "UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
            "2 PRECEDING AND CURRENT ROW",
            "1 PRECEDING AND 1 FOLLOWING",
        ];
        let frame = if self.choices.chance(40 * row) {
            format!(" ROWS BETWEEN {}", self.choices.pick(&rows))
        } else {
            String::new()
        };
        match self.choices.weighted(&[2, 4, 4 * row, 5 * row, row, 2 * row, self.if_general(row)]) {
            0 => count(format!("{}() OVER ({over})", self.choices.pick(&["RANK", "DENSE_RANK"]))),
            1 => {
                let (function, number) =
                    (self.choices.pick(&["COUNT", "SUM", "MIN", "MAX"]), self.number(columns));
                let result = match function {
                    "COUNT" => count("COUNT(*)".to_owned()),
                    "SUM" => number.with(format!("SUM({})", number.sql)),
                    _ => value.with(format!("{}({x})", extreme(function, &value))),
                };
                result.with(format!("{} OVER ({over}{frame})", result.sql))
            }
            2 => count(format!("ROW_NUMBER() OVER ({over})")),
            3 => value.with(format!("{}({x}) OVER ({over})", self.choices.pick(&["LAG", "LEAD"]))),
            4 => value.with(format!(
                "{}({x}, 2, {}) OVER ({over})",
                self.choices.pick(&["LAG", "LEAD"]),
                self.literal(&value)
            )),
            5 => value.with(format!(
                "{}({x}) OVER ({over}{frame})",
                self.choices.pick(&["FIRST_VALUE", "LAST_VALUE"])
            )),
            _ => count(format!("NTILE(3) OVER ({over})")),
        }
    }
}

/// `MIN` or `MAX`, or what PostgreSQL has in its place for Booleans.
fn extreme(function: &'static str, of: &Value) -> &'static str {
    match (of.kind, function) {
        (Kind::Boolean, "MIN") => "BOOL_AND",
        (Kind::Boolean, _) => "BOOL_OR",
        _ => function,
    }
}
