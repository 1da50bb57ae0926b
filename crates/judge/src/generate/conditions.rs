//! Conditions on one row, between two tables, and with subqueries.

use super::*;

const COMPARISONS: &[&str] = &["=", "<>", "<", "<=", ">", ">="];

impl Generator<'_> {
    pub(super) fn simple_condition(&mut self, columns: &[Value]) -> String {
        let value = if self.choices.chance(25) { self.value(columns) } else { self.attribute(columns) };
        let (x, a, b) = (&value.sql, self.literal(&value), self.literal(&value));
        let not = if self.choices.chance(25) { "NOT " } else { "" };
        let only = |kind| usize::from(value.kind == kind);
        let patterns = only(Kind::Text) * if x.contains("dx_code") { 12 } else { 1 };
        match self.choices.weighted(&[3, 8, 6, 2, 3, 4, 2, 2, patterns, only(Kind::Integer)]) {
            0 => format!("{x} = {a}"),
            1 => format!("{x} {} {a}", self.choices.pick(&["<>", "<>", "<=", ">=", "<=", ">=", "<", ">"])),
            2 => format!(
                "{x} {not}IN ({a}, {b}, {})",
                if self.choices.chance(8) { "NULL".into() } else { self.literal(&value) }
            ),
            3 => format!("{x} {not}BETWEEN {} AND {}", (&a).min(&b), (&a).max(&b)),
            4 => format!("{x} IS {}NULL", self.choices.pick(&["NOT ", "NOT ", "NOT ", ""])),
            5 => format!("({x} = {a} OR {})", self.simple_condition(columns)),
            6 => format!("NOT ({x} > {a} AND {})", self.simple_condition(columns)),
            7 => format!("({x} IS {not}DISTINCT FROM {a})"),
            8 => format!(
                "{x} {not}LIKE '{}'",
                self.choices.pick(&["E04%", "%1", "_0%", "%04%", "__", "%", "%i%e", "E_4"])
            ),
            _ => {
                let codes: Vec<_> = (0..2000).map(|code| (code * 3 + code % 2).to_string()).collect();
                format!("{x} {not}IN ({})", codes[..self.choices.pick(&[12, 12, 100, 2000])].join(","))
            }
        }
    }

    /// A condition that may have a subquery.
    pub(super) fn condition(&mut self, table: &[Value]) -> String {
        if !self.spend(60) {
            return self.simple_condition(table);
        }
        let nested = self.subquery_condition(table);
        match self.choices.weighted(&[12, 2, 1, 1]) {
            0 => nested,
            1 => format!("({nested} OR {})", self.condition(table)),
            2 => format!("NOT ({nested})"),
            _ => format!("CASE WHEN {nested} THEN 1 ELSE 0 END = 1"),
        }
    }

    fn subquery_condition(&mut self, outer: &[Value]) -> String {
        let not = self.choices.pick(&["", "NOT "]);
        match self.choices.weighted(&[8, 5, 4, 1, 1, 1]) {
            5 => {
                let value = self.attribute(outer);
                let (codes, columns) = self.code_list(&value);
                format!(
                    "{} {not}IN (SELECT {} FROM {codes} WHERE {})",
                    value.sql,
                    columns[0].sql,
                    self.simple_condition(&columns)
                )
            }
            0 => format!("{not}EXISTS (SELECT 1 {})", self.correlated(outer).sql),
            1 => {
                let (source, inner) = self.source();
                let (ours, theirs) = self.keys(outer, &inner);
                format!("{ours} {not}IN (SELECT {theirs} FROM {source} WHERE {})", self.condition(&inner))
            }
            2 => {
                let value = self.scalar_subquery(outer);
                let other = match self.column(outer, &[value.kind]) {
                    Some(column) if self.choices.chance(50) => column.sql,
                    _ => self.literal(&value),
                };
                format!("{} {} {other}", value.sql, self.choices.pick(COMPARISONS))
            }
            form => {
                let inner = self.correlated(outer);
                let theirs = self.attribute(&inner.tables[0]);
                let ours =
                    self.column(outer, &[theirs.kind]).map_or_else(|| self.literal(&theirs), |ours| ours.sql);
                let test = match form {
                    3 => format!("{not}IN"),
                    _ => format!("{} {}", self.choices.pick(COMPARISONS), self.choices.pick(&["ANY", "ALL"])),
                };
                format!("{ours} {test} (SELECT {} {})", theirs.sql, inner.sql)
            }
        }
    }

    pub(super) fn scalar_subquery(&mut self, outer: &[Value]) -> Value {
        if self.choices.chance(10 + self.if_general(20)) {
            let (source, inner) = self.source();
            let value = self.aggregate(&inner);
            return value.with(format!("(SELECT {} FROM {source})", value.sql));
        }
        let inner = self.correlated(outer);
        if self.choices.chance(80) {
            let value = self.aggregate(&inner.tables[0]);
            return value.with(format!("(SELECT {} {})", value.sql, inner.sql));
        }
        let (value, direction) = (self.attribute(&inner.tables[0]), self.direction());
        let first = self.column(&inner.tables[0], &[Kind::Date]).unwrap_or(value.clone()).sql;
        value.with(format!("(SELECT {0} {1} ORDER BY {first}{direction}, {0} LIMIT 1)", value.sql, inner.sql))
    }

    /// The FROM and WHERE of a subquery about a row of `outer`.
    fn correlated(&mut self, outer: &[Value]) -> Block {
        let (source, inner) = self.source();
        let (ours, theirs) = self.keys(outer, &inner);
        let mut terms = vec![format!("{theirs} = {ours}")];
        terms.extend(self.relation(outer, &inner));
        if self.choices.chance(60) {
            terms.push(self.condition(&inner));
        }
        Block { sql: format!("FROM {source} WHERE {}", terms.join(" AND ")), tables: vec![inner] }
    }

    /// What two tables are joined on.
    pub(super) fn keys(&mut self, left: &[Value], right: &[Value]) -> (String, String) {
        let ours =
            if self.choices.chance(self.if_general(70)) { self.attribute(left) } else { left[0].clone() };
        let alike: Vec<_> = right.iter().filter(|theirs| theirs.pool == ours.pool).cloned().collect();
        match self.column(&alike, &[ours.kind]).or_else(|| self.column(right, &[ours.kind])) {
            Some(theirs) if ours.kind != Kind::Patient => (ours.sql, theirs.sql),
            _ => (left[0].sql.clone(), right[0].sql.clone()),
        }
    }

    /// Further conditions between two tables: mostly a window of dates.
    pub(super) fn relation(&mut self, left: &[Value], right: &[Value]) -> Vec<String> {
        let mut terms = Vec::new();
        if self.choices.chance(70)
            && let (Some(anchor), Some(date)) =
                (self.column(left, &[Kind::Date]), self.column(right, &[Kind::Date]))
        {
            let lengths = [left, right].map(|table| {
                let length = table.iter().find(|x| x.sql.ends_with("_stay") || x.sql.ends_with("_supply"));
                length.map_or("7", |length| &length.sql)
            });
            terms.push(self.date_window(&anchor.sql, &date.sql, lengths));
        }
        if self.choices.chance(10)
            && let [Some(ours), Some(theirs)] =
                [left, right].map(|table| table.iter().find(|x| x.sql.ends_with(".hospital_id")))
        {
            terms.push(format!("{} = {}", theirs.sql, ours.sql));
        }
        if self.choices.chance(8 + self.if_general(15)) {
            let ours = self.attribute(left);
            let theirs = right.iter().find(|theirs| (theirs.kind, theirs.pool) == (ours.kind, ours.pool));
            terms.extend(
                theirs
                    .map(|theirs| format!("{} {} {}", theirs.sql, self.choices.pick(COMPARISONS), ours.sql)),
            );
        }
        terms
    }

    fn date_window(&mut self, a: &str, d: &str, [a_lasts, d_lasts]: [&str; 2]) -> String {
        let windows =
            [(0, 30), (1, 30), (-30, 0), (-365, -1), (7, 90), (-90, -7), (-7, 7), (0, 0), (30, 31), (1, 365)];
        let (low, high): (i32, i32) = self.choices.pick(&windows);
        let days = |offset: i32, unit: &dyn Fn(i32) -> String| match offset {
            0 => a.to_owned(),
            _ => format!("{a} {} {}", if offset < 0 { '-' } else { '+' }, unit(offset.abs())),
        };
        let plain = |offset| days(offset, &|count| count.to_string());
        let interval = |offset| days(offset, &|count| format!("INTERVAL '{count} days'"));
        match self.choices.weighted(&[6, 3, 3, 2, 2, 1, 5, 2, 1, 1, 1, 2, 1, 1]) {
            0 => format!("{d} BETWEEN {} AND {}", plain(low), plain(high)),
            1 => format!("{d} > {} AND {d} <= {}", plain(low), plain(high)),
            2 => format!("{d} - {a} BETWEEN {low} AND {high}"),
            3 => format!("{d} >= {} AND {} > {d}", interval(low), interval(high)),
            4 => format!("{a} - {d} <= {} AND {d} + {} <= {a}", -low, -high),
            5 => format!("ABS({d} - {a}) <= {}", high.abs()),
            6 => format!("{d} {} {}", self.choices.pick(&["<", ">", "<=", ">=", "="]), plain(low)),
            7 => format!("{d} BETWEEN {a} AND {a} + {a_lasts}"),
            8 => format!("{d} <= {a} + {a_lasts} AND {a} <= {d} + COALESCE({d_lasts}, 0)"),
            9 => format!(
                "{d} >= {a} AND {d} < {a} + INTERVAL '{}'",
                self.choices.pick(&["1 month", "1 year", "6 months"])
            ),
            10 => format!("{d} BETWEEN {a} - INTERVAL '1' YEAR AND {a}"),
            11 => format!("{d} - ({a} + {a_lasts}) BETWEEN {low} AND {high}"),
            12 => format!("{d} > {a} + {a_lasts}"),
            _ => format!(
                "EXTRACT(YEAR FROM {d}) = EXTRACT(YEAR FROM {a}) + {}",
                self.choices.pick(&[1, 0, -1, 2])
            ),
        }
    }
}
