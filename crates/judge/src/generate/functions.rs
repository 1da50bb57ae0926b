//! Arithmetic on what each function gives. That is where a wrong type shows: in how it divides and rounds.

use super::*;

/// A call of a function that gives a number with no rounding error.
struct Call {
    sql: String,
    result: Outcome,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    /// An integer, or a `numeric`.
    Exact,
    /// A `double precision`, which has no `%`.
    ExactFloat,
}

use Outcome::{Exact, ExactFloat};

const FRACTIONS: &[&str] = &["1", "2", "0.33333333333333333333", "(2 / 3.0)", "1.5", "7"];

impl Generator<'_> {
    /// An integer made from a function of one row.
    pub(super) fn whole_formula(&mut self, columns: &[Value]) -> Value {
        let call = self.exact_function(columns);
        self.made_whole(&call)
    }

    /// A `numeric` of one row that has been rounded on its way. It may be a key, be compared, or be divided again.
    pub(super) fn fraction(&mut self, columns: &[Value]) -> Value {
        let (x, y) = (self.small(columns), self.small(columns));
        let sql = self.choices.pick(&[
            format!("({x} / 3.0)"),
            format!("({x} / 3.0 * 3)"),
            format!("({x} * 1.0 / NULLIF({y}, 0))"),
            format!("({x} / 7.0 / 0.3)"),
            format!("SQRT(ABS({x}) * 1.0)"),
            format!("CAST(CAST({x} AS DOUBLE PRECISION) / 3 AS NUMERIC)"),
            format!("CAST(FLOOR(CAST({x} AS DOUBLE PRECISION) / 49 * 49) AS NUMERIC)"),
        ]);
        Value { sql, kind: Kind::Decimal, pool: FRACTIONS }
    }

    /// The same, of a group.
    pub(super) fn fraction_of_aggregate(&mut self, columns: &[Value]) -> Value {
        let x = self.small(columns);
        let sql = self.choices.pick(&[
            format!("AVG({x})"),
            format!("(AVG({x}) * COUNT({x}))"),
            format!("AVG({x} / 3.0)"),
            format!("(SUM({x}) * 1.0 / NULLIF(COUNT(*), 0))"),
            format!("VAR_POP({x})"),
        ]);
        Value { sql, kind: Kind::Decimal, pool: FRACTIONS }
    }

    /// An integer made from an aggregate.
    pub(super) fn whole_of_aggregate(&mut self, columns: &[Value]) -> Value {
        let call = self.exact_aggregate(columns);
        self.made_whole(&call)
    }

    /// An integer made from a window function. Unless `by_row`, it gives all peers one value.
    pub(super) fn whole_of_window(&mut self, columns: &[Value], over: &str, by_row: bool) -> Value {
        let x = self.small(columns);
        let options = [
            "RANK()".to_owned(),
            "SUM(1)".to_owned(),
            "SUM(CAST(1 AS BIGINT))".to_owned(),
            format!("SUM({x})"),
            format!("REGR_COUNT({x}, 1)"),
            format!("MAX(ABS({x}) * 1.5)"),
            "ROW_NUMBER()".to_owned(),
            "NTILE(4)".to_owned(),
            format!("LAG({x}, 1, 0)"),
        ];
        let function = self.choices.pick(&options[..if by_row { options.len() } else { 6 }]);
        self.made_whole(&Call { sql: format!("{function} OVER ({over})"), result: Exact })
    }

    /// A formula of aggregates, or an aggregate of a formula, which is only shown.
    pub(super) fn shown_formula(&mut self, columns: &[Value]) -> Value {
        let sql = match self.choices.weighted(&[3, 3, 2, 3, 1]) {
            0 => self.exact_aggregate(columns).sql,
            1 => self.rounded_aggregate(columns),
            form @ (2 | 3) => {
                let call =
                    if form == 2 { self.exact_function(columns).sql } else { self.rounded_function(columns) };
                let inner = self.arithmetic(&call);
                format!("{}({inner})", self.choices.pick(&["MIN", "MAX", "SUM", "AVG"]))
            }
            _ => self
                .choices
                .pick(&[
                    "(COUNT(*) / NULLIF(SUM(COUNT(*)) OVER (), 0))",
                    "PERCENT_RANK() OVER (ORDER BY COUNT(*))",
                    "CUME_DIST() OVER (ORDER BY COUNT(*))",
                    "EXP(SUM(LN(1 - 1.0 / (COUNT(*) + 2))) OVER (ORDER BY COUNT(*)))",
                ])
                .to_owned(),
        };
        Value::new(self.arithmetic(&sql), Kind::Inexact)
    }

    fn arithmetic(&mut self, x: &str) -> String {
        let options = [
            format!("({x} / 7)"),
            format!("(({x} + 1) / 2)"),
            format!("(100 / (ABS({x}) + 3))"),
            format!("(1.5 * {x} - 2)"),
            format!("(-{x} / 3 * 2)"),
            format!("(COALESCE({x}, 0) / 4)"),
        ];
        self.choices.pick(&options)
    }

    fn made_whole(&mut self, call: &Call) -> Value {
        let x = &call.sql;
        let options = [
            format!("{x} / 2"),
            format!("{x} * 0.5"),
            format!("ROUND({x} / 4)"),
            format!("CEIL({x} / 3)"),
            format!("FLOOR(-{x} / 3)"),
            format!("{x} / 10 * 10"),
            format!("TRUNC(({x} - 5) / 2) / 2"),
            format!("{x} % 3 / 2"),
            format!("({x} / 4) % 2"),
            format!("FLOOR({x} / 3.0 * 3)"),
        ];
        let sql = self.choices.pick(&options[..if call.result == Exact { options.len() } else { 5 }]);
        Value::new(format!("CAST({sql} AS BIGINT)"), Kind::Integer)
    }

    /// A number below 100 in size, which PostgreSQL's floats hold and square without loss.
    fn small(&mut self, columns: &[Value]) -> String {
        match self.column(columns, &[Kind::Integer]) {
            Some(value) if self.choices.chance(30) => format!("(CAST({} AS BIGINT) % 50 - 7)", value.sql),
            Some(value) => format!("CAST({} % 100 AS INTEGER)", value.sql),
            None => "5".to_owned(),
        }
    }

    fn exact_function(&mut self, columns: &[Value]) -> Call {
        let (x, y) = (self.small(columns), self.small(columns));
        let date =
            self.column(columns, &[Kind::Date]).map_or("DATE '2021-03-04'".to_owned(), |date| date.sql);
        let text = self.column(columns, &[Kind::Text]).map_or("'E04'".to_owned(), |text| text.sql);
        let unit = self.choices.pick(&["year", "month", "day", "quarter", "dow", "week"]);
        let whole = self.choices.pick(&["ROUND", "FLOOR", "CEIL", "TRUNC", "SIGN"]);
        let digits = self.choices.pick(&[0, 1, -1]);
        let moment = format!("({date} + {x} * INTERVAL '5 hours')");
        let (sql, result) = self.choices.pick(&[
            (format!("EXTRACT({unit} FROM {date})"), Exact),
            (format!("DATE_PART('{unit}', {date})"), ExactFloat),
            (format!("EXTRACT(YEAR FROM AGE({date}, DATE '2000-02-29'))"), Exact),
            (format!("EXTRACT(DAY FROM {moment} - TIMESTAMP '2020-01-05 12:00')"), Exact),
            (format!("EXTRACT(HOUR FROM {date} + {x} / 8.0 * INTERVAL '1 day')"), Exact),
            (format!("(EXTRACT(EPOCH FROM {moment} - {date}) / 3600)"), Exact),
            (format!("(TO_DATE(TO_CHAR(2100 - {x}, '0000') || '-02-03', 'YYYY-MM-DD') - {date})"), Exact),
            (format!("{whole}({x})"), ExactFloat),
            (format!("{whole}({x} * 0.5)"), Exact),
            (format!("{whole}(CAST({x} AS DOUBLE PRECISION) / 2)"), ExactFloat),
            (format!("ROUND({x}, {digits})"), Exact),
            (format!("TRUNC({x} * 0.25, {digits})"), Exact),
            (format!("ABS({x})"), Exact),
            (format!("MOD({x}, 7)"), Exact),
            (format!("NULLIF({x}, 0)"), Exact),
            (format!("NULLIF({x}, 1.0)"), Exact),
            (format!("COALESCE({x}, 0.0)"), Exact),
            (format!("GREATEST({x}, {y}, 2.5)"), Exact),
            (format!("LEAST({x}, FLOOR({y}))"), ExactFloat),
            (format!("CASE WHEN {x} > 2 THEN {y} ELSE EXTRACT(MONTH FROM {date}) END"), Exact),
            (format!("CAST({x} AS NUMERIC)"), Exact),
            (format!("POWER({x}, 2)"), ExactFloat),
            (format!("POWER(2, {x} % 10)"), ExactFloat),
            (format!("LENGTH({text})"), Exact),
            (format!("POSITION('0' IN {text})"), Exact),
            (format!("LENGTH(CAST({x} * 1.0 / (ABS({y}) + 1) AS TEXT))"), Exact),
        ]);
        Call { sql, result }
    }

    /// The last digits of these are PostgreSQL's own, so nothing may turn on them.
    fn rounded_function(&mut self, columns: &[Value]) -> String {
        let (x, y, wide) = (self.small(columns), self.small(columns), self.number(columns).sql);
        self.choices.pick(&[
            format!("LN(ABS({wide}) + 1)"),
            format!("LN((ABS({x}) + 1) / (ABS({y}) + 0.5))"),
            format!("LOG(ABS({wide}) + 0.01)"),
            format!("LOG(2, ABS({x}) + 1)"),
            format!("EXP({x} / 17.0)"),
            format!("EXP(-ABS({x}))"),
            format!("SQRT(ABS({wide}))"),
            format!("POWER(ABS({x}), 1.5)"),
            format!("POWER(1.03, {x})"),
            format!("POWER({x} % 9, ABS({y}) % 4)"),
        ])
    }

    fn exact_aggregate(&mut self, columns: &[Value]) -> Call {
        let (x, function) = (self.small(columns), self.exact_function(columns));
        let (sql, result) = self.choices.pick(&[
            ("COUNT(*)".to_owned(), Exact),
            (format!("SUM({x})"), Exact),
            (format!("SUM(CAST({x} AS BIGINT))"), Exact),
            (format!("SUM({})", function.sql), function.result),
            (format!("MAX({})", function.sql), function.result),
            (format!("FLOOR(SUM(1.0 / (ABS({x}) % 7 + 1)))"), Exact),
            (format!("ROUND(AVG({x}))"), Exact),
            (format!("PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY {x})"), ExactFloat),
            (format!("PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY {x})"), Exact),
        ]);
        Call { sql, result }
    }

    fn rounded_aggregate(&mut self, columns: &[Value]) -> String {
        let (x, y) = (self.small(columns), self.small(columns));
        let of_pairs = "CORR COVAR_POP COVAR_SAMP REGR_SLOPE REGR_INTERCEPT REGR_R2 REGR_COUNT REGR_AVGX \
            REGR_AVGY REGR_SXX REGR_SXY REGR_SYY";
        match self.choices.weighted(&[3, 1, 1]) {
            0 => format!("{}({y}, {x})", self.choices.pick(&of_pairs.split(' ').collect::<Vec<_>>())),
            1 => format!("{}({x})", self.choices.pick(&["AVG", "STDDEV", "VAR_POP"])),
            _ => format!("EXP(AVG(LN(ABS({x}) + 1)))"),
        }
    }
}
