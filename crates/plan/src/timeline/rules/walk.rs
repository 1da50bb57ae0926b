//! A way through a window of days, from one end towards the other.

use trefoil_operators::dated::Interval;
use trefoil_sql::Scalar;

use crate::timeline::logical::form::{Form, Kind, Row, Select};
use crate::timeline::logical::linear::difference_in;

pub struct Walk {
    /// The window without the other end.
    pub onward: Interval,
    /// The other end alone.
    pub end: Interval,
    /// The fold that gives the first row on the way.
    pub first: Kind,
    /// The offset from one row to the next.
    pub step: i64,
}

impl Walk {
    pub fn forward(days: Interval) -> Walk {
        let (onward, end) = (Interval { high: None, ..days }, Interval { low: None, ..days });
        Walk { onward, end, first: Kind::First, step: 1 }
    }

    pub fn backward(days: Interval) -> Walk {
        let (onward, end) = (Interval { low: None, ..days }, Interval { high: None, ..days });
        Walk { onward, end, first: Kind::Last, step: -1 }
    }

    /// From the end that is open, if the other is far from the target's day; otherwise from the nearer.
    pub fn through(days: Interval) -> Walk {
        let from_low = days.low.map_or(0, |low| (2 * low - 1).abs() - 1);
        let from_high = days.high.map_or(0, |high| (2 * high + 1).abs() - 1);
        let is_forward = (from_low, days.low.is_none()) <= (from_high, days.high.is_none());
        if is_forward { Walk::forward(days) } else { Walk::backward(days) }
    }

    /// That the window of `target` has not ended by `date`, which is taken at the first row of `select`.
    pub fn reaches(&self, form: &mut Form, target: Row, select: Select, date: Scalar) -> Vec<Scalar> {
        let date = form.define_fold(select, self.first, date);
        form.date(target).map(|own| difference_in(self.end, &date, &own)).unwrap_or_default()
    }
}
