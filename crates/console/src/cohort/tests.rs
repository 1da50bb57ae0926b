//! Random definitions over two schemas: each must pass the policy and be answered by scans, and rightly.

use serde_json::{Value, json};
use trefoil_judge::{Choices, Data, Oracle, SCHEMA, Verdict};
use trefoil_plan::{Disclosure, Options};
use trefoil_schema::{Privacy, Sizes};

use super::*;

const OMOP: &str = include_str!("../../../../presets/omop/schema.sql");

/// Draws what the page can put together.
struct Builder<'a> {
    schema: &'a Schema,
    choices: Choices,
}

impl<'a> Builder<'a> {
    fn table(&mut self, fits: impl Fn(&Source) -> bool) -> Source<'a> {
        let sources = self.schema.tables.iter().filter_map(|table| Source::of(self.schema, &table.name).ok());
        let mut sources: Vec<_> = sources.filter(fits).collect();
        sources.swap_remove(self.choices.below(sources.len()))
    }

    fn column(&mut self, source: &Source<'a>, fits: impl Fn(&Column) -> bool) -> Option<&'a Column> {
        let columns = source
            .table
            .columns
            .iter()
            .filter(|it| !it.may_identify() && it.privacy != Privacy::Sensitive && fits(it));
        let columns: Vec<_> = columns.collect();
        (!columns.is_empty()).then(|| self.choices.pick(&columns))
    }

    fn events(&mut self, source: &Source<'a>) -> Value {
        let filters: Vec<_> = (0..self.choices.below(3)).map(|_| self.filter(source)).collect();
        json!({"table": source.table.name, "filters": filters})
    }

    fn filter(&mut self, source: &Source<'a>) -> Value {
        let column = self.column(source, |_| true).unwrap();
        let show = |ordinal| column.ty.datum(ordinal).unwrap().to_string();
        let values = match &column.domain {
            &Domain::Range { min, max } => vec![show((min + 1).min(max)), show(min)],
            Domain::Ordinals(list) => vec![show(list[0]), show(list[list.len() - 1])],
            Domain::Strings(strings) => strings[..2].to_vec(),
            Domain::Text { .. } => vec!["E".to_owned(), "'".to_owned()],
        };
        let prefix = if column.ty.ordinals().is_none() { "starts_with" } else { "is_not" };
        let test =
            self.choices.pick(&["is", "is_not", "at_least", "at_most", "is_missing", "is_known", prefix]);
        json!({"column": column.name, "test": test, "values": values[..2 - usize::from(test.starts_with("at"))]})
    }

    fn years(&mut self) -> (&'a str, &'a str) {
        let source = self.table(|source| source.table.columns.iter().any(holds_years));
        (&source.table.name, &self.column(&source, holds_years).unwrap().name)
    }

    fn rule(&mut self) -> Value {
        let excludes = self.choices.chance(40);
        if self.choices.chance(20) {
            let ((table, column), to) = (self.years(), self.choices.pick(&[None, Some(64)]));
            let years = json!({"from": 18, "to": to});
            return json!({"kind": "age", "excludes": excludes, "table": table, "column": column, "years": years});
        }
        let source = self.table(|_| true);
        let date = source.date().or_else(|| self.column(&source, |column| column.ty == Type::Date));
        let (from, to) =
            self.choices.pick(&[(-365, -1), (0, 30), (7, 90), (-30, 30), (0, 0), (-999, -1), (1, 999)]);
        let days = json!({"from": (from > -999).then_some(from), "to": (to < 999).then_some(to)});
        let window =
            date.filter(|_| self.choices.chance(80)).map(|it| json!({"column": it.name, "days": days}));
        let at_least = if source.date().is_some() { self.choices.pick(&[1, 1, 2, 5]) } else { 1 };
        let events = self.events(&source);
        json!({"kind": "events", "excludes": excludes, "events": events, "at_least": at_least, "window": window})
    }

    fn stratum(&mut self, entry: &Source) -> Value {
        let source = self.table(|source| source.date().is_none() || source.table.name == entry.table.name);
        let column = self.column(&source, |it| values_of(it) <= MAX_GROUPS || it.ty.scale().is_some());
        match (self.choices.below(4), column) {
            (0, _) | (_, None) => json!({"kind": "year"}),
            (1, _) => {
                let (table, column) = self.years();
                json!({"kind": "age", "table": table, "column": column, "cuts": [18, 65]})
            }
            (_, Some(column)) => {
                let cuts = if values_of(column) <= MAX_GROUPS { json!([]) } else { json!([1, 10]) };
                json!({"kind": "column", "table": source.table.name, "column": column.name, "cuts": cuts})
            }
        }
    }
}

/// The SQL of the definitions with these seeds, but for those that have too many strata.
fn random_queries(schema: &Schema, seeds: std::ops::Range<u64>) -> impl Iterator<Item = String> {
    seeds.filter_map(move |seed| {
        let mut builder = Builder { schema, choices: Choices::random(seed) };
        let entry = builder.table(|source| source.date().is_some());
        let rules: Vec<_> = (0..builder.choices.below(4)).map(|_| builder.rule()).collect();
        let strata: Vec<_> = (0..builder.choices.below(3)).map(|_| builder.stratum(&entry)).collect();
        match query(schema, json!({"entry": builder.events(&entry), "rules": rules, "strata": strata})) {
            Err(why) if why.contains("cut it into bands") => None,
            made => Some(made.unwrap().sql),
        }
    })
}

fn query(schema: &Schema, definition: Value) -> Result<Query> {
    serde_json::from_value::<Cohort>(definition).unwrap().query(schema)
}

fn passes_the_policy_and_sorts_nothing(ddl: &str) {
    let schema = Schema::parse(ddl, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![1 << 20; schema.tables.len()]);
    let options = Options { disclosure: Some(Disclosure::self_service(11)), ..Options::default() };
    for sql in random_queries(&schema, 0..40) {
        let plan = trefoil_plan::compile(&schema, &sizes, &sql, &options);
        let plan = plan.unwrap_or_else(|error| panic!("{error}\n{sql}"));
        assert!(plan.sorts().all(|sort| !sort.is_large), "it sorts:\n{sql}");
    }
}

#[test]
fn tidewater_cohorts_are_cheap_and_allowed() {
    passes_the_policy_and_sorts_nothing(SCHEMA);
}

#[test]
fn omop_cohorts_are_cheap_and_allowed() {
    passes_the_policy_and_sorts_nothing(OMOP);
}

#[test]
fn the_answers_equal_postgresqls() {
    let mut oracle = Oracle::open().unwrap();
    let schema = oracle.schema.clone();
    oracle.load(&Data::hostile(&schema, 1, 2)).unwrap();
    for sql in random_queries(&schema, 100..130) {
        let (_setting, sql) = sql.split_once('\n').unwrap();
        let verdict = oracle.judge(sql).unwrap();
        assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?}\n{sql}");
    }
}

#[test]
fn what_is_typed_cannot_become_sql() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let with = |column: &str, value: &str| {
        let filter = json!({"column": column, "test": "is", "values": [value]});
        query(
            &schema,
            json!({"entry": {"table": "encounters", "filters": [filter]}, "rules": [], "strata": []}),
        )
    };
    assert!(with("dx_code", "' OR '").unwrap().sql.contains("t.dx_code = ''' OR '''"));
    assert!(with("dx_group", "1 OR TRUE").unwrap_err().contains("no SMALLINT value"));
    assert!(with("enc_type", "XX").unwrap_err().contains("must be one of 'AV'"));
    assert!(with("patient_id", "1").unwrap_err().contains("identifier"));
    assert!(with("1 = 1 --", "1").unwrap_err().contains("has no"));
}

#[test]
fn a_table_or_a_column_may_be_named_by_a_reserved_word() {
    for word in ["authorization", "binary", "freeze", "leading", "outer", "returning", "offset", "user"] {
        let ddl = format!(
            r#"CREATE TABLE "{word}" (patient_id BIGINT NOT NULL, day DATE NOT NULL, "{word}" BOOLEAN);
               CREATE INDEX by_patient ON "{word}" (patient_id, day)"#
        );
        let schema = Schema::parse(&ddl, 18).unwrap();
        let strata = json!([{"kind": "column", "table": word, "column": word, "cuts": []}]);
        let definition = json!({"entry": {"table": word, "filters": []}, "rules": [], "strata": strata});
        let sql = query(&schema, definition).unwrap().sql;
        let plan = trefoil_plan::compile(&schema, &Sizes::new(&schema, vec![100]), &sql, &Options::default());
        plan.map(drop).unwrap_or_else(|error| panic!("{error}\n{sql}"));
    }
}
