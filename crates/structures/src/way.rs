//! Moving wires between a timeline and a structure.

use trefoil_circuits::compaction_network::CompactionNetwork;
use trefoil_circuits::sort::Placement;
use trefoil_gates::{Circuit, Wire};

/// The way from a timeline's rows to those of a structure, and back.
pub enum Way {
    /// Stored ranks, which this circuit has shuffled and opened. That takes 139 gates a row, and each wire takes four.
    Ranks(Placement),
    /// Stored switches, which lead from the `marked` rows. Each wire takes about 12 gates a row.
    Switches { network: CompactionNetwork, switches: Vec<Wire>, marked: Wire },
}

impl Way {
    /// Wires of the timeline, in the structure's rows.
    pub fn forward(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        match self {
            Way::Ranks(placement) => placement.forward(c, wires),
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
            Way::Ranks(placement) => placement.back(c, wires),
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
