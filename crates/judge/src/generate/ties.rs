//! Queries that read a relation with open ties more than once. However those are broken, there is one right answer,
//! provided that they are broken once.

use super::*;

impl Generator<'_> {
    /// Counts the rows of such a relation, and those that one reading has and another lacks, which are none.
    pub(super) fn read_twice(&mut self, has_shape: bool) -> String {
        let table = if has_shape { self.shape_with_open_ties() } else { self.with_open_ties() };
        let name = self.name("w");
        let shown = [self.choices.pick(&table.columns[..4]), table.columns[table.columns.len() - 1].clone()];
        let (x, y) = (&shown[0].sql, &shown[1].sql);
        // Each reading also depends on other columns, and so may be planned in another way.
        let first = self.always_true(&table.columns[table.columns.len() - 2..][..1]);
        let second = self.always_true(&table.columns[..4]);
        let sql = match self.choices.below(4) {
            0 => format!(
                "SELECT COUNT(*) FROM (SELECT {x} AS x, {y} AS y FROM {name} WHERE {first} \
                 EXCEPT ALL SELECT {x}, {y} FROM {name}) t"
            ),
            1 => format!(
                "SELECT COUNT(*) FROM {name} a WHERE {first} AND NOT EXISTS (SELECT 1 FROM {name} b WHERE {second} \
                 AND b.patient_id = a.patient_id AND b.{x} IS NOT DISTINCT FROM a.{x} \
                 AND b.{y} IS NOT DISTINCT FROM a.{y}) AND patient_id IS NOT NULL"
            ),
            2 => format!(
                "SELECT COUNT(*) FROM (SELECT x, y FROM (SELECT {x} AS x, {y} AS y, 1 AS n FROM {name} WHERE {first} \
                 UNION ALL SELECT {x}, {y}, -1 FROM {name} WHERE {second}) u GROUP BY 1, 2 HAVING SUM(n) <> 0) t"
            ),
            _ => format!(
                "SELECT SUM(CASE WHEN is_total = 1 THEN -n ELSE n END) FROM (SELECT GROUPING({x}) AS is_total, \
                 COUNT(*) FILTER (WHERE {} AND {}) AS n FROM {name} GROUP BY ROLLUP ({x})) t",
                self.simple_condition(&shown[1..]),
                self.simple_condition(&table.columns)
            ),
        };
        self.ctes.push(Cte { name, table });
        sql
    }

    /// Some columns under a LIMIT or a DISTINCT ON, or beside window functions, in an order that leaves ties.
    fn with_open_ties(&mut self) -> Table {
        let block = self.block();
        let columns = block.columns();
        let mut values = vec![columns[0].clone()];
        values.extend((0..3).map(|_| self.attribute(&columns)));
        let date = self.column(&block.tables[0], &[Kind::Date]).filter(|_| self.choices.chance(70));
        let key = date.unwrap_or_else(|| self.attribute(&columns));
        let order = format!("{}{}", key.sql, self.direction());
        let patient = &columns[0].sql;
        match self.choices.weighted(&[2, 1, 4]) {
            0 => {
                let limit = self.choices.pick(&["5", "1", "20", "7 OFFSET 3"]);
                self.select("", &values, &format!("{} ORDER BY {order} LIMIT {limit}", block.sql))
            }
            1 => {
                let rest = format!("{} ORDER BY {patient}, {order}", block.sql);
                self.select(&format!("DISTINCT ON ({patient}) "), &values, &rest)
            }
            _ => {
                let partition =
                    if self.choices.chance(25) { self.attribute(&columns).sql } else { patient.clone() };
                let over = format!("PARTITION BY {partition} ORDER BY {order}");
                // No scan of the timeline reaches so far, so a reading that has this sorts.
                let far = format!("COUNT(*) OVER ({over} ROWS BETWEEN 20 PRECEDING AND CURRENT ROW)");
                values.push(match self.choices.chance(60) {
                    true => Value::new(far, Kind::Integer),
                    false => self.window_function(&columns, &over, true),
                });
                values.push(self.window_function(&columns, &over, true));
                self.select("", &values, &block.sql)
            }
        }
    }

    /// The normal form does not see through the `ABS`, and so keeps the columns.
    fn always_true(&mut self, columns: &[Value]) -> String {
        let condition = self.simple_condition(columns);
        format!("ABS(CASE WHEN {condition} THEN 1 ELSE 2 END) > 0")
    }
}
