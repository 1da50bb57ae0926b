//! What the snapshots of rules have in common.

use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{Scalar, Statement};

use super::Rule;
use crate::Options;
use crate::demand::Demand;
use crate::lower::Lowering;
use crate::search::Search;
use crate::timeline::Crossing;
use crate::timeline::logical::display::Names;
use crate::timeline::logical::form::{Definition, Form};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::strength::reduce_filter;
use crate::timeline::translate::Translator;

const SCHEMA: &str = "
    CREATE TABLE t (k BIGINT NOT NULL, d DATE NOT NULL CHECK (d BETWEEN DATE '2000-01-01' AND DATE '2039-12-31'),
                    n SMALLINT NOT NULL CHECK (n BETWEEN 0 AND 255), wide INTEGER NOT NULL);
    CREATE TABLE s (k BIGINT NOT NULL, d DATE NOT NULL CHECK (d BETWEEN DATE '2000-01-01' AND DATE '2039-12-31'),
                    n SMALLINT NOT NULL CHECK (n BETWEEN 0 AND 255), wide INTEGER NOT NULL);
    CREATE TABLE p (k BIGINT NOT NULL, born SMALLINT NOT NULL CHECK (born BETWEEN 1900 AND 2039),
                    died DATE CHECK (died BETWEEN DATE '2000-01-01' AND DATE '2039-12-31'));
    CREATE INDEX ON t (k, d);
    CREATE INDEX ON s (k, d);
    CREATE INDEX ON p (k);";

/// The first lookup in `SELECT <expression> FROM t` to which `rule` applies, and what it becomes.
pub fn before_and_after(rule: &dyn Rule, expression: &str) -> String {
    before_and_after_in("t", rule, expression)
}

/// The same, where `from` makes the table `t`.
pub fn before_and_after_in(from: &str, rule: &dyn Rule, expression: &str) -> String {
    let (schema, options) = (Schema::parse(SCHEMA, 1).unwrap(), Options::default());
    let sizes = Sizes::new(&schema, vec![1000; 3]);
    let Statement { rel, fields, ids, .. } =
        trefoil_sql::parse(&schema, &format!("SELECT {expression}, t.d FROM {from}")).unwrap();
    let (mut search, mut crossing) =
        (Search::new(Lowering::new(&schema, &sizes, &options, ids)), Crossing::Forbidden);
    let mut translator = Translator::new(&mut search, &rel, &mut crossing).unwrap();
    let branch = translator.translate(&rel, &Demand::all_rows(rel.columns())).unwrap().remove(0);
    let target = branch.select.only_row().unwrap();
    let terms = translator.form.conjuncts([branch.columns[&fields[0].column].clone()]);
    let terms = [branch.columns[&fields[0].column].clone()].into_iter().chain(reduce_filter(
        &mut translator.form,
        terms,
        target,
    ));
    let mut reasons = Vec::new();
    for column in terms.flat_map(|term| term.columns()) {
        let Definition::Fold(fold) = translator.form.definition(column).clone() else { continue };
        let lookup = Lookup::new(&mut translator.form, &fold, fold.select.only_row().unwrap(), target);
        match translator.optimizer().with_context(|cx| rule.apply(cx, &lookup)) {
            Ok(after) => return both(&translator.form, &schema, &column.into(), &after),
            Err(reason) => reasons.push(reason),
        }
    }
    format!("{reasons:?}")
}

fn both(form: &Form, schema: &Schema, before: &Scalar, after: &Scalar) -> String {
    let names = Names { form, schema, table_group: 0 };
    format!("{}\n= {}", names.expression(before), names.expression(after))
}
