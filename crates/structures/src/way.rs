//! Moving wires between a timeline and a structure.

use trefoil_circuits::compaction_network::CompactionNetwork;
use trefoil_circuits::word;
use trefoil_gates::rows::{Shuffles, StoredMove};
use trefoil_gates::{Circuit, Shape, Wire};

/// From so many wires on, a stored move takes about the time that switches do, and a third of their bits. See `journal/stored-moves.md`.
const LEAST_WIRES_TO_MOVE: usize = 12;

/// The way from a timeline's rows to those of a structure, and back.
pub enum Way {
    /// A stored move, which leads to the structure's rows with `is_real`. Each wire takes three or four gates a row, and each
    /// call takes the processors as long as a hundred more.
    Stored { moves: StoredMove, is_real: Wire },
    /// Stored switches, which lead from the `marked` rows. Each wire takes about 12 gates a row.
    Switches { network: CompactionNetwork, switches: Vec<Wire>, marked: Wire },
    /// Two ways between the same rows: for a call with few wires, and for one with many.
    Either(Box<[Way; 2]>),
}

impl Way {
    /// The way from the `marked` rows of one shape to another, by switches that are not stored.
    pub(crate) fn by_new_switches(c: &mut Circuit, [from, to]: [Shape; 2], marked: Wire) -> Way {
        let network = CompactionNetwork::new(from, to);
        Way::Switches { network, switches: network.switches(c, marked), marked }
    }

    /// The way that takes whichever of these suits each call, if there is any.
    pub(crate) fn either(switches: Option<Way>, stored: Option<Way>) -> Option<Way> {
        match (switches, stored) {
            (Some(narrow), Some(wide)) => Some(Way::Either(Box::new([narrow, wide]))),
            (switches, stored) => switches.or(stored),
        }
    }

    /// About the gates a row that each of these wires would take.
    pub fn gates_for(&self, c: &Circuit, wires: &[Wire]) -> u32 {
        match self {
            Way::Either(ways) => ways[usize::from(are_many(c, wires))].gates_for(c, wires),
            Way::Stored { .. } => 4,
            Way::Switches { .. } => 13,
        }
    }

    /// Wires of the timeline, in the structure's rows.
    pub fn forward(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        match self {
            Way::Either(ways) => ways[usize::from(are_many(c, wires))].forward(c, wires),
            Way::Stored { moves, is_real } => {
                let narrow = moves.forward(c, wires);
                word::mask(c, *is_real, &narrow)
            }
            Way::Switches { network, switches, marked } => {
                let narrowed = |&wire: &Wire| {
                    let own = c.and(*marked, wire);
                    network.narrow(c, switches, &[own])[0]
                };
                wires.iter().map(narrowed).collect()
            }
        }
    }

    /// Wires of the structure, in its rows of the timeline. They are zero in any others.
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        match self {
            Way::Either(ways) => ways[usize::from(are_many(c, wires))].back(c, wires),
            Way::Stored { moves, is_real } => {
                let own = word::mask(c, *is_real, wires);
                moves.back(c, &own)
            }
            Way::Switches { network, switches, marked } => {
                let widened = |&wire: &Wire| {
                    let wide = network.widen(c, switches, wire);
                    c.and(*marked, wide)
                };
                wires.iter().map(widened).collect()
            }
        }
    }
}

/// Where shuffles are forced, two wires are many, so that small tests meet both ways.
fn are_many(c: &Circuit, wires: &[Wire]) -> bool {
    let least = if c.shuffles == Shuffles::Always { 2 } else { LEAST_WIRES_TO_MOVE };
    wires.iter().filter(|wire| wire.as_constant().is_none()).count() >= least
}
