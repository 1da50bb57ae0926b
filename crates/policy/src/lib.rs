//! The disclosure policy: what an answer may say. docs/policy.md has the rules, and crates/policy/README.md their rarer cases.
//!
//! Nothing here sees data. [`Disclosure::guard`] takes a query in normal form, and does two things:
//!
//! 1. Without a steward's approval, it refuses all that is not on the allow-list (`self_service`).
//! 2. It adds counts of the patients behind each value, which the parties compute like any other column.
//!
//! Each row and each value has *supports*: counts of the patients behind it (`support`). One pass adds them (`guard`), by the
//! four rules. They are counted where rows are summed up (`across`, `counting`), among the rows that contribute (`constants`),
//! and in self-service among the others too (`complements`, `filters`, `conditions`, `lost_values`, `matches`, `branches`,
//! `scales`, `percentiles`, `lists`, `subtotals`).
//! They follow the values through `joins` and `unions`.
//! A small one masks a value (`answer`), and never takes a large row away (`deciding`, `lookups`, `regrouped`).

mod across;
mod answer;
mod branches;
mod causes;
mod complements;
mod conditions;
mod constants;
mod counting;
mod deciding;
mod distinct_rows;
mod empty;
mod errors;
mod filters;
mod guard;
mod joins;
mod lineage;
mod lists;
mod lookups;
mod lost_values;
mod matches;
mod models;
mod percentiles;
mod regrouped;
mod scales;
mod self_service;
mod stored;
mod subtotals;
mod support;
pub mod template;
mod terms;
mod unions;
mod ways;

use serde::{Deserialize, Serialize};
use trefoil_schema::Schema;
use trefoil_sql::{
    ColumnIds, ColumnSet, Comparison, Field, Function, Places, Rel, Scalar, SqlError, Statement, Ties, Type,
    break_ties,
};

pub use answer::{Guarded, SparseKeys};
pub use causes::Causes;
pub use filters::Dropped;
use guard::{Guard, Place, Side};

/// What the policy demands of one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disclosure {
    /// The fewest patients behind any value in an answer.
    pub min_cell: u32,
    pub clearance: Clearance,
    /// Whether a value with nobody behind it is shown. If not, none looks like a few.
    pub shows_zeros: bool,
    /// Whether the researcher has asked to mask small cells. If not, one of them withholds the answer.
    pub suppresses: bool,
}

/// Which queries a researcher may ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clearance {
    /// Those on the allow-list.
    SelfService,
    /// Any aggregate. A steward has approved the study, or the query.
    Approved,
}

impl Disclosure {
    /// The defaults for a researcher without an approval.
    pub fn self_service(min_cell: u32) -> Disclosure {
        let clearance = Clearance::SelfService;
        Disclosure { min_cell, clearance, shows_zeros: false, suppresses: false }
    }

    /// The defaults for a researcher with one.
    pub fn approved(min_cell: u32) -> Disclosure {
        Disclosure { clearance: Clearance::Approved, shows_zeros: true, ..Disclosure::self_service(min_cell) }
    }

    /// Refuses a query that may not be asked, and adds to any other the checks that depend on data.
    pub fn guard(
        self,
        (rel, dropped): (Rel, Dropped),
        fields: &[Field],
        implied_order: &ColumnSet,
        places: &Places,
        schema: &Schema,
        ids: &mut ColumnIds,
    ) -> Result<Guarded> {
        let mut rel = with_copies(rel, fields, schema, ids)?;
        if self.clearance == Clearance::SelfService {
            rel = without_guards(rel, fields, schema, ids);
        }
        let rel = empty::without_rows(rel, fields, schema, ids);
        // A `CHAR(n)` key is the patient, however it is padded. The answer trims it again, for the counts too.
        let rel = rel.without_trimming(schema);
        let is_self_service = self.clearance == Clearance::SelfService;
        if is_self_service {
            self_service::check(&rel, schema, places, self.suppresses)?;
        }
        let with_ties = (!is_self_service && rel.has_open_ties()).then(|| rel.clone());
        let guarded = |rel, ids: &mut ColumnIds| {
            let (is_paged, known, totals, counted, findings) = Default::default();
            let mut guard =
                Guard { disclosure: self, dropped, schema, ids, is_paged, known, totals, counted, findings };
            Ok::<_, SqlError>((guard.answer(rel, fields, implied_order)?, guard.findings.copies_ties))
        };
        // A copy that counts patients must choose among peers as its original does. Self-service has no open ties.
        match (guarded(rel, ids)?, with_ties) {
            ((_, true), Some(rel)) => {
                let rel = break_ties(rel, &fields.iter().map(|field| field.column).collect(), Ties::All, ids);
                Ok(guarded(rel, ids)?.0)
            }
            ((guarded, _), _) => Ok(guarded),
        }
    }

    /// Refuses a query on a snapshot of `schema`, unless the `stricter` declarations of the same tables allow it and
    /// ask for the same checks. They cannot add any, since only some parties may have them yet.
    pub fn check_stricter(
        self,
        query: Statement,
        is_model: bool,
        schema: &Schema,
        stricter: &Schema,
    ) -> Result<()> {
        let guarded = |schema| {
            let (rel, mut ids) = (query.rel.clone(), query.ids.clone());
            if is_model {
                return self.guard_model(rel, &query.fields, schema, &mut ids);
            }
            Ok((
                self.guard(
                    (rel, Dropped::Exactly),
                    &query.fields,
                    &query.implied_order,
                    &query.places,
                    schema,
                    &mut ids,
                )?,
                None,
            ))
        };
        if guarded(stricter)? == guarded(schema)? {
            return Ok(());
        }
        Err(refusal(
            "a later schema declares what this query reads more strictly than the snapshot's own",
            "ask on the newest snapshot, once the change of schema is complete",
        ))
    }

    /// Refuses a plan in which rows can raise errors with these messages, unless a steward has approved it.
    pub fn check_row_faults<'m>(self, messages: impl Iterator<Item = &'m str>) -> Result<()> {
        match self.clearance {
            Clearance::SelfService => self_service::check_faults(messages),
            Clearance::Approved => Ok(()),
        }
    }
}

/// The most tables that a query may read, counted once for each use.
const MAX_COPIED_TABLES: usize = 500;

type Result<T> = std::result::Result<T, SqlError>;

/// The checks depend on what each use of a CTE does with its rows, so each use gets a copy.
fn with_copies(rel: Rel, fields: &[Field], schema: &Schema, ids: &mut ColumnIds) -> Result<Rel> {
    if !rel.has_shared() {
        return Ok(rel);
    }
    if rel.copied_size() > MAX_COPIED_TABLES {
        let why = format!(
            "with each CTE written out wherever it is used, the query reads over {MAX_COPIED_TABLES} tables"
        );
        return Err(refusal(why, "use each large CTE once, or split the query"));
    }
    let wanted = fields.iter().map(|field| field.column).collect();
    Ok(trefoil_sql::normalize(rel.with_copies(ids), &wanted, schema, ids))
}

/// A guard lets any row that reaches a subquery decide whether it fails. Without one, it fails or not by its own cells.
fn without_guards(rel: Rel, fields: &[Field], schema: &Schema, ids: &mut ColumnIds) -> Rel {
    let mut had_guard = false;
    let rel = rel.rewrite(&mut |node| match (node.is_guard(), node) {
        (true, Rel::Join { left, .. }) => {
            had_guard = true;
            *left
        }
        (_, node) => node,
    });
    let wanted = fields.iter().map(|field| field.column).collect();
    if had_guard { trefoil_sql::normalize(rel, &wanted, schema, ids) } else { rel }
}

fn refusal(why: impl std::fmt::Display, help: impl Into<String>) -> SqlError {
    SqlError::new(format!("refused by the disclosure policy: {why}")).help(help)
}

fn coalesce(value: Scalar, otherwise: Scalar) -> Scalar {
    Scalar::Call(Function::Coalesce, vec![value, otherwise])
}

/// `NULLIF(count, 0)`.
fn unless_zero(count: Scalar) -> Scalar {
    count.clone().compare(Comparison::Eq, Scalar::integer(0)).choose(Scalar::null(Type::Integer), count)
}
