//! A guarded query to its circuit, by the strategy that costs least.

use trefoil_budget as budget;
use trefoil_gates::{Shape, Tally, Wire};
use trefoil_operators::{CellChecks, Finished, OnSmall, Page, Tariff, finish};
use trefoil_policy::Guarded;
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{ColumnIds, Field, Rel};

use crate::general::off_the_page;
use crate::late_counts::Postponed;
use crate::lower::{Lowering, NeedsRewriting, Strategy};
use crate::model::{Fit, Pending};
use crate::stored::Making;
use crate::timeline::{LEAST_GATES_TO_SORT, Obstacle};
use crate::{Clearance, MAX_RESULT_BITS, Options, PlanError, Purpose, Query, rewrite};

/// To pick so few first rows costs less than to bring all the valid ones together.
const FEW_FIRST_ROWS: u64 = 256;

/// The room for groups that could be too many for [`MAX_RESULT_BITS`], such as those of a text. They seldom are.
const USUAL_GROUPS: usize = 1 << 16;

/// No plan that moves rows into a stored order takes fewer gates for each.
const LEAST_GATES_IN_AN_ORDER: u64 = 200;

/// A query, and all that its circuit depends on.
pub struct Drafter<'a> {
    pub schema: &'a Schema,
    /// The sizes of the rows that it runs on.
    pub sizes: &'a Sizes,
    /// Those of the snapshot.
    pub whole: &'a Sizes,
    pub options: &'a Options,
    pub query: &'a Guarded,
    pub fields: &'a [Field],
    pub ids: ColumnIds,
    /// See [`Strategy::numbers_keys`].
    pub numbers_keys: bool,
    /// The model of which the query gives the rows.
    pub fit: Option<&'a Fit>,
    /// The stored table of which the query gives the rows.
    pub making: Option<&'a Making<'a>>,
}

/// A circuit that has not been cut into tasks.
pub struct Draft<'a> {
    pub lowering: Lowering<'a>,
    pub result: Outputs,
}

/// What a draft has made.
pub struct Outputs {
    pub wires: Vec<Wire>,
    pub ending: Ending,
}

/// What the outputs stand for.
pub enum Ending {
    Answer(Finished),
    Model(Box<Pending>),
}

impl<'a> Drafter<'a> {
    /// A second draft is made only if it would differ, and if the first costs more than a sort, or than a stored order.
    pub fn cheapest(&self) -> Result<Draft<'a>, PlanError> {
        let first = self.draft(false)?;
        if !first.lowering.has_asked_to_cross_keys {
            return Ok(first);
        }
        let (cost, is_forced) = (first.cost(), self.options.prefers_sorts);
        let least = if self.sizes.has_orders() { LEAST_GATES_IN_AN_ORDER } else { LEAST_GATES_TO_SORT };
        if (is_forced || cost > least * self.sizes.table_rows.iter().sum::<usize>() as u64)
            && let Ok(Ok(second)) = budget::within(budget::left() / 4, || self.draft(true))
            && (is_forced || second.cost() < cost)
        {
            return Ok(second);
        }
        Ok(first)
    }

    fn draft(&self, crosses_keys: bool) -> Result<Draft<'a>, PlanError> {
        let Drafter { schema, sizes, options, query, fields, numbers_keys, .. } = *self;
        let (mut ids, strategy) = (
            self.ids.clone(),
            Strategy { numbers_keys, crosses_keys, is_rewritten: false, whole: Some(self.whole) },
        );
        let mut lowering = Lowering::new(schema, sizes, options, ids.clone(), strategy);
        let answer = |it: Finished| Outputs { wires: it.wires.clone(), ending: Ending::Answer(it) };
        let build = |lowering: &mut Lowering<'_>, query: &Guarded, fields| match (self.fit, self.making) {
            (Some(fit), _) => fit.rows(lowering, query, fields),
            (_, Some(table)) => table.build(lowering, query, fields).map(answer),
            _ => build(lowering, query, fields).map(answer),
        };
        let result = build(&mut lowering, query, fields).unwrap_or_else(|NeedsRewriting(obstacle)| {
            let mut query = query.clone();
            for rel in
                [&mut query.rel].into_iter().chain(query.withholding.iter_mut().map(|(count, _)| count))
            {
                *rel = rewrite::rewrite(rel.take(), &mut ids, schema, sizes);
            }
            let has_asked = lowering.has_asked_to_cross_keys;
            lowering =
                Lowering::new(schema, sizes, options, ids, Strategy { is_rewritten: true, ..strategy });
            (lowering.first_obstacle, lowering.has_asked_to_cross_keys) = (obstacle, has_asked);
            build(&mut lowering, &query, fields)
                .unwrap_or_else(|NeedsRewriting(_)| unreachable!("any join can be sorted"))
        });
        options
            .disclosure
            .map_or(Ok(()), |disclosure| disclosure.check_row_faults(lowering.faults.in_aggregates()))?;
        lowering.refusal.take().map_or(Ok(Draft { lowering, result }), Err)
    }
}

impl Draft<'_> {
    pub fn cost(&self) -> u64 {
        let circuit = &self.lowering.circuit;
        circuit.costs.weigh_counted(Tally::default().charge(circuit, &self.result.wires))
    }

    pub fn into_query(self, stored_rows: usize) -> Result<Query, PlanError> {
        let Draft { mut lowering, result: Outputs { wires, ending } } = self;
        let sorted_rows = lowering.circuit.sorted_rows();
        lowering.circuit.shortens_stages = matches!(ending, Ending::Answer(_));
        let Finished { shape, wires, layout, charged_bits } = match ending {
            Ending::Answer(answer) => Finished { wires, ..answer },
            Ending::Model(rows) => rows.finish(&mut lowering, wires)?,
        };
        let graph = lowering.circuit.finish(&[(shape, wires)]);
        Ok(Query {
            operators: lowering.steps.in_graph(&graph, &sorted_rows, stored_rows),
            graph,
            result: layout,
            charged_bits,
            tables: lowering.tables,
            physical_plans: lowering.printed_plans,
        })
    }
}

fn build(lowering: &mut Lowering<'_>, query: &Guarded, fields: &[Field]) -> Result<Finished, NeedsRewriting> {
    let rel = &query.rel;
    let checks = lowering.options.disclosure.map(|disclosure| CellChecks {
        small_row: query.small_row,
        tariff: (disclosure.clearance == Clearance::SelfService).then(|| Tariff {
            counts: query.counts.clone(),
            keys: query.keys.clone(),
            max_rows: query.max_rows.unwrap_or(u64::MAX),
            max_bits: lowering.options.query_bits.unwrap_or(u64::MAX) >> u32::from(query.max_rows.is_some()),
        }),
        action: match disclosure.suppresses {
            true => OnSmall::Suppress {
                small_cells: query.small_cells.clone(),
                min_cell: disclosure.min_cell,
                message: disclosure.doubt_message(),
                if_empty: query.withholds_nothing_found,
            },
            false => OnSmall::Withhold {
                if_empty: query.withholds_nothing_found,
                message: disclosure.withheld_message(),
            },
        },
    });
    let (rows, page) = match rel {
        Rel::Sort { input, keys, offset, limit } => (&**input, Page { keys, offset: *offset, limit: *limit }),
        rows => (rows, Page::default()),
    };
    let step = lowering.begin("result".to_owned(), Purpose::Order);
    if page.limit.is_none() {
        lowering.steps.blame(&step, if page.keys.is_empty() { Obstacle::Places } else { Obstacle::Order });
    }
    let needed = fields.iter().map(|field| field.column).chain(page.keys.iter().map(|key| key.column));
    let needed = needed.chain(query.flags()).collect();
    let suppresses = lowering.options.disclosure.is_some_and(|disclosure| disclosure.suppresses);
    let least = off_the_page(query, rows, page, lowering.schema).filter(|_| suppresses).unwrap_or_default();
    let shown = fields.iter().map(|field| field.column).collect();
    let (loose, page) = match Postponed::of(query, rows, page, &shown, lowering.schema) {
        Some(postponed) => {
            let needed = postponed.announce(lowering, page, &needed);
            let table = lowering.asking_for(least, |it| it.lower(&postponed.rows, &needed))?;
            postponed.complete(lowering, table, page)?
        }
        None => (lowering.asking_for(least, |it| it.lower(rows, &needed))?, page),
    };
    let is_picked = page.limit.is_some_and(|limit| limit.saturating_add(page.offset) <= FEW_FIRST_ROWS);
    let table = if is_picked { loose.clone() } else { lowering.general().tightened(rows, loose.clone()) };
    raise_withholding(lowering, query)?;
    let mut result = finish(&mut lowering.circuit, &lowering.faults, &table, fields, page, checks.as_ref());
    if result.layout.output_bits() > MAX_RESULT_BITS && page.limit.is_none() && has_groups(rows) {
        let message = format!(
            "the answer has more than {USUAL_GROUPS} rows, which is its room without a LIMIT; \
             narrow the keys with WHERE, or state a LIMIT"
        );
        lowering.faults.raise_if_longer(&mut lowering.circuit, &loose, USUAL_GROUPS as u64, &message);
        let table = loose.compact(&mut lowering.circuit, Shape::single(USUAL_GROUPS));
        result = finish(&mut lowering.circuit, &lowering.faults, &table, fields, page, checks.as_ref());
    }
    lowering.end(step, result.wires.iter().copied());
    Ok(result)
}

/// Raises a fault for each of the policy's own queries that withholds the answer.
pub fn raise_withholding(lowering: &mut Lowering<'_>, query: &Guarded) -> Result<(), NeedsRewriting> {
    for (count, is_small) in &query.withholding {
        let count = lowering.lower(count, &[*is_small].into())?;
        let is_small = count.columns[is_small].is_true(&mut lowering.circuit);
        let is_small = lowering.circuit.and(count.valid, is_small);
        let disclosure = lowering.options.disclosure.expect("only the policy checks filters");
        lowering.faults.raise(count.shape, is_small, &disclosure.doubt_message());
    }
    Ok(())
}

fn has_groups(rel: &Rel) -> bool {
    rel.fold(&|node, inputs| {
        matches!(node, Rel::Aggregate { keys, .. } if !keys.is_empty()) || inputs.contains(&true)
    })
}
