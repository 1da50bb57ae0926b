//! Expressions other than conditions.

use super::*;

impl Generator<'_> {
    /// One of the columns of these kinds.
    pub(super) fn column(&mut self, columns: &[Value], kinds: &[Kind]) -> Option<Value> {
        let fitting: Vec<_> = columns.iter().filter(|column| kinds.contains(&column.kind)).cloned().collect();
        (!fitting.is_empty()).then(|| self.choices.pick(&fitting))
    }

    /// A column other than the patient, if there is one.
    pub(super) fn attribute(&mut self, columns: &[Value]) -> Value {
        let kinds = [Kind::Integer, Kind::Decimal, Kind::Date, Kind::Timestamp, Kind::Text, Kind::Boolean];
        self.column(columns, &kinds).unwrap_or_else(|| columns[0].clone())
    }

    /// A constant that `value` may well equal.
    pub(super) fn literal(&mut self, value: &Value) -> String {
        let text = self.choices.pick(&value.pool[..value.pool.len().min(6)]);
        match value.kind {
            Kind::Text => format!("'{text}'"),
            Kind::Date => format!("DATE '{text}'"),
            Kind::Timestamp => format!("TIMESTAMP '{text}'"),
            Kind::Boolean => self.choices.pick(&["true", "false"]).to_owned(),
            _ => text.to_owned(),
        }
    }

    /// A column, or something computed from columns.
    pub(super) fn value(&mut self, columns: &[Value]) -> Value {
        let value = self.attribute(columns);
        self.vary(value, columns)
    }

    pub(super) fn number(&mut self, columns: &[Value]) -> Value {
        let value = match (self.column(columns, &[Kind::Integer, Kind::Decimal]), self.choices.chance(15)) {
            (Some(value), false) => self.vary(value, columns),
            _ => Value::new(
                format!("CASE WHEN {} THEN 1 ELSE 0 END", self.simple_condition(columns)),
                Kind::Integer,
            ),
        };
        if matches!(value.kind, Kind::Integer | Kind::Decimal) {
            value
        } else {
            Value::new("2".to_owned(), Kind::Integer)
        }
    }

    pub(super) fn group_key(&mut self, columns: &[Value]) -> Value {
        match self.choices.weighted(&[10, 2, 1, self.if_general(1)]) {
            0 => {
                // Cohort queries are mostly grouped by something that has few values.
                let wide =
                    ["patient_id", "encounter_id", "provider_id", "charge", "dx_code", "drug_id", "_date"];
                let is_narrow = |column: &&Value| !wide.iter().any(|name| column.sql.ends_with(name));
                let narrow: Vec<_> = columns.iter().filter(is_narrow).cloned().collect();
                let any = self.general || narrow.is_empty() || self.choices.chance(30);
                self.value(if any { columns } else { &narrow })
            }
            1 => {
                let (first, second) = (self.simple_condition(columns), self.simple_condition(columns));
                let otherwise = self.choices.pick(&["", " ELSE 'the rest'"]);
                let sql = format!("CASE WHEN {first} THEN 'a' WHEN {second} THEN 'bb'{otherwise} END");
                Value { sql, kind: Kind::Text, pool: &["a", "bb"] }
            }
            2 => Value::new(format!("({})", self.simple_condition(columns)), Kind::Boolean),
            _ => columns[0].clone(),
        }
    }

    fn vary(&mut self, value: Value, columns: &[Value]) -> Value {
        let (x, other) = (&value.sql, self.column(columns, &[value.kind]).unwrap_or(value.clone()).sql);
        if self.can_fail && value.kind == Kind::Integer && self.choices.chance(60) {
            let rare = self.choices.pick(&value.pool[value.pool.len() / 2..]);
            return Value::new(
                format!("(CAST({other} AS BIGINT) / (CAST({x} AS BIGINT) - {rare}))"),
                Kind::Integer,
            );
        }
        match self.choices.weighted(&[14, 6, 1, 1, 1, 1, 2, 1]) {
            1 => match value.kind {
                Kind::Integer => self.of_integer(x, &other),
                Kind::Decimal => self.of_decimal(&value),
                Kind::Date => self.of_date(x, &other),
                Kind::Timestamp => self.of_timestamp(&value, &other),
                Kind::Text => self.of_text(&value, &other),
                _ => value,
            },
            2 => value.with(format!("COALESCE({x}, {})", self.literal(&value))),
            3 => value.with(format!("NULLIF({x}, {})", self.literal(&value))),
            4 => {
                value.with(format!("{}({x}, {other})", self.choices.pick(&["LEAST", "GREATEST", "COALESCE"])))
            }
            5 => value.with(format!("CASE WHEN {} THEN {x} END", self.simple_condition(columns))),
            6 => self.whole_formula(columns),
            7 => self.fraction(columns),
            _ => value,
        }
    }

    /// Widened where PostgreSQL's narrow integers could overflow.
    fn of_integer(&mut self, x: &str, other: &str) -> Value {
        let options = [
            format!("({x} / 10)"),
            format!("({x} % 3)"),
            format!("(2027 - {x})"),
            format!("(({x} - 1990) / 10 * 10)"),
            format!("(({x} - 8) % 5)"),
            format!("ABS({x} - 7)"),
            format!("(-{x})"),
            format!("(CAST({x} AS BIGINT) + {other})"),
            format!("(CAST({x} AS BIGINT) * ({other} % 7))"),
            format!("({x} / NULLIF({other}, 0))"),
            format!("CAST(FLOOR({x} / 4.0) AS BIGINT)"),
            format!("CASE {x} WHEN 1 THEN 10 WHEN 3 THEN -10 ELSE 0 END"),
        ];
        Value::new(self.choices.pick(&options), Kind::Integer)
    }

    fn of_decimal(&mut self, value: &Value) -> Value {
        let x = &value.sql;
        let options = [
            format!("ROUND({x})"),
            format!("ROUND({x}, 1)"),
            format!("ROUND({x}, -2)"),
            format!("FLOOR({x} - 60)"),
            format!("CEIL({x})"),
            format!("TRUNC(50.5 - {x})"),
            format!("({x} * 1.075)"),
            format!("({x} + 3)"),
            format!("CAST({x} - 100 AS DECIMAL(18, 1))"),
        ];
        if self.choices.chance(10) {
            return Value::new(format!("CAST({x} AS BIGINT)"), Kind::Integer);
        }
        value.with(self.choices.pick(&options))
    }

    fn of_date(&mut self, x: &str, other: &str) -> Value {
        let unit = self.choices.pick(&["year", "month", "quarter", "day", "week"]);
        match self.choices.weighted(&[4, 3, 3, 3, 1, 1, 1, 1]) {
            0 => Value {
                sql: format!("EXTRACT(YEAR FROM {x})"),
                kind: Kind::Integer,
                pool: &["2020", "2021", "2019"],
            },
            1 => Value::new(format!("EXTRACT({unit} FROM {x})"), Kind::Integer),
            2 => Value::new(format!("CAST(DATE_TRUNC('{unit}', {x}) AS DATE)"), Kind::Date),
            3 => Value::new(format!("({x} - {other})"), Kind::Integer),
            4 => Value::new(format!("({x} + {})", self.choices.pick(SMALL)), Kind::Date),
            5 => Value::new(
                format!("CAST({x} + INTERVAL '1 {}' AS DATE)", self.choices.pick(&["month", "year"])),
                Kind::Date,
            ),
            6 => Value::new(
                format!("DATE_PART('{}', {x})::INTEGER", self.choices.pick(&["dow", "doy"])),
                Kind::Integer,
            ),
            _ => Value::new(format!("EXTRACT(YEAR FROM AGE({x}, {other}))"), Kind::Integer),
        }
    }

    fn of_timestamp(&mut self, value: &Value, other: &str) -> Value {
        let (x, unit) = (&value.sql, self.choices.pick(&["hour", "day", "month", "second", "year"]));
        match self.choices.below(5) {
            0 => Value::new(format!("CAST({x} AS DATE)"), Kind::Date),
            1 => Value::new(format!("EXTRACT({unit} FROM {x})"), Kind::Decimal),
            2 => Value::new(format!("EXTRACT(EPOCH FROM {x} - {other})"), Kind::Decimal),
            3 => value.with(format!("DATE_TRUNC('{unit}', {x})")),
            _ => value.with(format!("({x} + INTERVAL '1 {unit}')")),
        }
    }

    fn of_text(&mut self, value: &Value, other: &str) -> Value {
        let x = &value.sql;
        let options = [
            format!("LEFT({x}, 1)"),
            format!("SUBSTRING({x} FROM 1 FOR 3)"),
            format!("SUBSTR({x}, 2)"),
            format!("UPPER({x})"),
            format!("LOWER({x})"),
            format!("RIGHT({x}, 2)"),
            format!("TRIM({x})"),
            format!("({x} || '-' || {other})"),
            format!("CONCAT({x}, 7)"),
        ];
        if self.choices.chance(10) {
            return Value::new(format!("LENGTH({x})"), Kind::Integer);
        }
        value.with(self.choices.pick(&options[..if self.general { options.len() } else { 4 }]))
    }
}
