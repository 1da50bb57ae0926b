//! A timeline whose key has more columns.

use trefoil_gates::{Circuit, Wire};

use super::Timeline;
use crate::segments::Regrouped;

impl Timeline {
    /// The same rows with `more` bits in their key, and a `payload` in that order. It takes one sort by those bits.
    pub fn regrouped(&self, c: &mut Circuit, more: &[Wire], payload: &[Wire]) -> (Timeline, Regrouped) {
        let numbers = self.keys.numbers(c);
        let moving = [payload, &numbers, &self.date, &[self.no_date]].concat();
        let rows = Regrouped::new(c, self.keys.shape, more, &moving);
        let keys = rows.runs(c, &[more, &numbers].concat());
        let date: Vec<Wire> = self.date.iter().map(|&bit| rows.wire(bit)).collect();
        let no_date = rows.wire(self.no_date);
        let days = keys.split_by(c, &[&date[..], &[no_date]].concat());
        (Timeline { keys, days, date, no_date, derived_columns: Vec::new(), ..self.clone() }, rows)
    }
}
