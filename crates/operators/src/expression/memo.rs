//! What has been worked out in a circuit already.
//!
//! A circuit makes equal gates once, but finding that out takes nearly as long as making them. A logarithm has
//! hundreds of thousands, and a query, its scales and the policy's counts can ask for the same one dozens of times.

use std::sync::{Arc, Mutex};

use trefoil_gates::Circuit;
use trefoil_sql::Function;

use super::{Evaluator, Raised};
use crate::Value;

/// Each is searched in turn.
const MAX_CALLS: usize = 512;

/// A function, and the digits that matter of its result.
type Key = (Function, Option<u8>);

/// The calls that have a result of one type, each with its operands and its faults.
struct Calls<T>(Vec<(Key, Vec<Value>, T, Raised)>);

impl<T> Default for Calls<T> {
    fn default() -> Calls<T> {
        Calls(Vec::new())
    }
}

/// The circuit on public wires in which tables of logarithms and powers are made.
#[derive(Clone, Default)]
pub(super) struct Clear(pub Arc<Mutex<Circuit>>);

/// Lets `other` use the tables of logarithms and powers that `c` makes, and the other way round.
pub fn share_tables(c: &mut Circuit, other: &mut Circuit) {
    *other.notes::<Clear>() = c.notes::<Clear>().clone();
}

impl Evaluator<'_> {
    /// What `work` makes of `operands`, and its faults. It must depend on nothing else but `key`.
    pub(super) fn once<T: Clone + Send + Sync + 'static>(
        &mut self,
        key: Key,
        operands: &[Value],
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let calls = &self.c.notes::<Calls<T>>().0;
        if let Some((.., result, raised)) = calls.iter().find(|call| call.0 == key && call.1 == operands) {
            self.raised.extend(raised);
            return result.clone();
        }
        let before = self.raised.len();
        let result = work(self);
        let calls = &mut self.c.notes::<Calls<T>>().0;
        if calls.len() < MAX_CALLS {
            calls.push((key, operands.to_vec(), result.clone(), self.raised[before..].to_vec()));
        }
        result
    }
}
