//! What an operator takes for granted of its secret inputs, such as a bound on their rows, for tests to check in the clear.
//!
//! A false bound that only sizes a counter gives a wrong answer only once the counter overflows, which small tables seldom make it do.

use crate::{Circuit, Shape, Wire};

/// Something that holds whatever the data.
#[derive(Clone, Debug)]
pub struct Claim {
    pub what: &'static str,
    pub shape: Shape,
    /// Set in the rows in which it does not hold.
    pub is_broken: Wire,
}

/// Each claim, with the wires that rest on it. It is `None` unless claims are wanted.
#[derive(Default)]
struct Claims(Option<Vec<(Claim, Vec<Wire>)>>);

impl Circuit {
    /// Has [`Circuit::claim`] build its checks from now on.
    pub fn keep_claims(&mut self) {
        self.notes::<Claims>().0.get_or_insert_default();
    }

    /// Notes `what` some `wires` rest on. `check` finds the rows that break it, if it can.
    pub fn claim(
        &mut self,
        what: &'static str,
        wires: &[Wire],
        check: impl FnOnce(&mut Circuit) -> Option<Wire>,
    ) {
        // The check's own operators claim nothing.
        let Some(mut claims) = self.notes::<Claims>().0.take() else { return };
        if let Some(is_broken) = check(self).filter(|wire| *wire != Wire::ZERO) {
            let shape = self.shape(is_broken).unwrap_or(Shape::single(1));
            claims.push((Claim { what, shape, is_broken }, wires.to_vec()));
        }
        self.notes::<Claims>().0 = Some(claims);
    }

    /// Does `work`, and keeps none of its claims.
    pub fn without_claims<T>(&mut self, work: impl FnOnce(&mut Circuit) -> T) -> T {
        let claims = self.notes::<Claims>().0.take();
        let done = work(self);
        self.notes::<Claims>().0 = claims;
        done
    }

    /// The claims that these `outputs` rest on. The others are those of plans that were not taken.
    pub fn claims_under(&mut self, outputs: &[Wire]) -> Vec<Claim> {
        let Some(claims) = self.notes::<Claims>().0.take() else { return Vec::new() };
        let used = self.nodes_under(outputs);
        let is_used = |wire: &Wire| used.binary_search(&wire.node()).is_ok();
        claims.into_iter().filter(|(_, wires)| wires.iter().any(is_used)).map(|(claim, _)| claim).collect()
    }
}
