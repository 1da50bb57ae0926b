//! `PROPENSITY` and `MATCHED_PAIR`: window functions whose columns stay in shares.

use trefoil_circuits::word;
use trefoil_gates::Circuit;
use trefoil_operators::{Faults, Number, Table, Value};
use trefoil_sql::{Adjustment, ColumnId, ColumnIds, SCORE_DIGITS, Scalar, SortKey, SqlError, Type};

use crate::data::Data;
use crate::disclosure::{Evidence, Patients};
use crate::fixed::Fixed;
use crate::formula::Formula;
use crate::matching::{Candidates, Pairs};
use crate::rows::{ONE_ROW, Rows};
use crate::{Limits, on_complete_rows, refusal, regression};

/// The rows of a window.
pub struct Window<'a> {
    pub table: &'a Table,
    pub partition: &'a [ColumnId],
    pub order: &'a [SortKey],
    pub faults: &'a mut Faults,
    /// Its patient is the function's own.
    pub limits: Option<Limits>,
}

impl Window<'_> {
    /// The function's value in each row.
    pub fn column(&mut self, c: &mut Circuit, function: &Adjustment) -> Result<Value, SqlError> {
        let mut values = |scalars: &[Scalar]| {
            Vec::from_iter(scalars.iter().map(|it| self.table.evaluate(c, self.faults, it)))
        };
        match function {
            Adjustment::Propensity { variables, patient } => {
                let (variables, patient) = (values(variables), values(patient.as_slice()).pop());
                self.propensity(c, variables, patient)
            }
            Adjustment::MatchedPair(arguments) => {
                let arguments = values(&arguments[..]);
                self.matched_pair(c, &arguments[0], &arguments[1], &arguments[2], arguments.get(3))
            }
        }
        .map_err(refusal)
    }

    fn propensity(
        &mut self,
        c: &mut Circuit,
        variables: Vec<Value>,
        patient: Option<Value>,
    ) -> Result<Value, String> {
        if !self.partition.is_empty() {
            return Err("PROPENSITY takes an empty OVER (), outside any correlated subquery".to_owned());
        }
        let names = Vec::from_iter((1..=variables.len()).map(|number| format!("argument_{number}")));
        let formula = Formula::parse(&format!("{} ~ {}", names[0], names[1..].join("+")), None)?;
        let (mut table, mut ids) = (Table { columns: [].into(), ..*self.table }, ColumnIds::default());
        let mut add = |value: Value| *table.columns.entry(ids.fresh(value.ty())).insert_entry(value).key();
        let (ids, patient) = (Vec::from_iter(variables.into_iter().map(&mut add)), patient.map(add));
        let limits = self.limits.map(|limits| Limits { patient, ..limits });
        let mut data = Data { formula: &formula, ids: &ids, table, faults: self.faults };
        let (chances, errors) =
            on_complete_rows(c, &mut data, |c, data| regression::chances(c, data, limits))?;

        let (from, valid, whole) = (data.table.shape, data.table.valid, 10_i64.pow(SCORE_DIGITS.into()));
        let has_failed = word::any(c, &Vec::from_iter(errors.into_iter().map(|error| error.1)));
        let message = "the model of PROPENSITY has failed, or has too few patients: `trefoil fit --model logistic` says why";
        self.faults.raise(ONE_ROW, has_failed, message);
        // Never 0 or 1, so that a weight can be made of it.
        let units = chances.times(c, &Fixed::of_units(whole - 2, 0), 0);
        let score =
            Value::exact(Type::Decimal { scale: SCORE_DIGITS }, Number::new(units.digits(), 1, whole - 1));
        Ok(score.with_null(!valid).map_wires(|wire| c.rechunk(from, wire, self.table.shape)))
    }

    fn matched_pair(
        &mut self,
        c: &mut Circuit,
        arm: &Value,
        score: &Value,
        caliper: &Value,
        patient: Option<&Value>,
    ) -> Result<Value, String> {
        let (Table { shape, valid, columns }, is_known) = (self.table, !caliper.null);
        let valid = word::all(c, &[*valid, !arm.null, !score.null, is_known]);
        let [(arm, one), (score, unit), (caliper, caliper_unit)] =
            [arm, score, caliper].map(|it| it.fraction(c));
        let caliper = caliper.as_constant().ok_or("the caliper of MATCHED_PAIR must be a constant")? * unit
            / caliper_unit;
        let [is_other, is_treated] = [0.into(), one].map(|it| arm.equals(c, &Number::constant(it)));
        let is_neither = word::all(c, &[valid, !is_other, !is_treated]);
        self.faults.raise(*shape, is_neither, "the arm of MATCHED_PAIR is neither 0 nor 1 in some row");
        let partition = Vec::from_iter(self.partition.iter().flat_map(|id| columns[id].equality_key(c)));
        let keys = self
            .order
            .iter()
            .rev()
            .map(|key| columns[&key.column].sort_key(c, key.descending, key.nulls_first));
        let order = keys.flatten().collect();
        let candidates = Candidates {
            shape: *shape,
            valid,
            is_treated,
            partition: partition.clone(),
            score: score.bits,
            order,
        };
        let Pairs { is_matched, number, is_unfinished } = candidates.matched(c, &caliper);
        self.faults.raise(*shape, is_unfinished, "MATCHED_PAIR has not finished: use a narrower caliper");
        // One patient's many rows would pick as many others, whose scores tell that patient's.
        if let (Some(limits), Some(patient)) = (self.limits, patient) {
            let (key, sets) = (patient.equality_key(c), word::mask(c, is_matched, &[is_treated, is_other]));
            if !partition.is_empty() {
                let message = format!(
                    "MATCHED_PAIR has matched fewer than {0} patients of some arm in a partition of {0} pairs or more: \
                     match one row of each patient, or use wider partitions",
                    limits.min_cell
                );
                self.faults.raise(
                    *shape,
                    limits.few_pick_a_cell(c, *shape, [&key, &partition], &sets),
                    &message,
                );
            }
            let arms =
                Patients::by_key(c, *shape, Some(key)).gather(c, Evidence { sets, shares: Vec::new() });
            let message =
                format!("MATCHED_PAIR has matched fewer than {} patients of some arm", limits.min_cell);
            self.faults.raise(ONE_ROW, limits.any_is_small(c, Rows(*shape), &arms.sets), &message);
        }
        Ok(Value::exact(Type::Integer, Number::unsigned(&number)).with_null(!is_matched))
    }
}
