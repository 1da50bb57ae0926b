//! The messages of the gates: their rounds on the calling thread, and their proofs on others.

use std::mem::{replace, take};
use std::sync::Arc;

use trefoil_bits::{Isa, Plane};
use trefoil_gates::Linear;
use trefoil_gates::rows::RowOp;

use crate::gate::{Gate, Masker, Product, is_packed};
use crate::keys::Keys;
use crate::link::{Lane, MESSAGE_BITS};
use crate::proof::Proofs;
use crate::rows::{Proved, Rows};
use crate::{AttemptId, Error, Peer, Shared};

/// Gates that share a message, with this party's share of each.
type Batch = Vec<(Gate, Plane)>;

/// Where the result of one call of `multiply` will be.
enum Place {
    /// In the round's next gate.
    Alone,
    /// In the XOR of the next `products` pieces of the packed gate.
    Packed { len: usize, products: usize },
}

pub(crate) struct Protocol {
    pub id: AttemptId,
    pub keys: Arc<Keys>,
    pub rows: Rows,
    pub masker: Masker,
    lane: Lane,
    is_confirmed: bool,
    /// The present round's gates, and its products that wait to be packed.
    sent: Vec<Batch>,
    unsent: Batch,
    short: Vec<Product>,
    places: Vec<Place>,
    proofs: Proofs,
}

impl Protocol {
    pub fn new(id: AttemptId, lane: Lane, keys: Keys, isa: Isa) -> Protocol {
        let keys = Arc::new(keys);
        let proofs = Proofs::new(lane.clone(), keys.clone(), isa);
        let (sent, unsent, short, places) = Default::default();
        Protocol {
            id,
            rows: Rows::new(lane.clone(), keys.clone(), isa),
            masker: Masker::new(isa, keys.clone()),
            keys,
            lane,
            is_confirmed: false,
            sent,
            unsent,
            short,
            places,
            proofs,
        }
    }

    /// Returns once every gate is verified.
    pub fn finish(mut self) -> Result<Lane, Error> {
        self.confirm()?;
        self.proofs.finish()?;
        Ok(self.lane)
    }

    /// Checks, once, that both peers derived the same id.
    fn confirm(&mut self) -> Result<(), Error> {
        if !replace(&mut self.is_confirmed, true) {
            for peer in Peer::BOTH {
                if self.lane.recv_array(peer)? != self.id.0 {
                    return Err(Error::Disagreement(self.lane.party.peer(peer)));
                }
            }
        }
        Ok(())
    }

    /// Adds a gate to the present round, with this party's `share` of it if that has been computed.
    pub fn multiply(&mut self, gate: Gate, share: Option<Plane>) -> Result<(), Error> {
        if is_packed(gate.len()) {
            self.places.push(Place::Packed { len: gate.len(), products: gate.products.len() });
            self.short.extend(gate.products);
            return Ok(());
        }
        self.places.push(Place::Alone);
        self.add_gate(gate, share).map_err(|error| self.proofs.gravest(error))
    }

    /// Ends the round, and returns its gates' results in order.
    pub fn finish_round(&mut self) -> Result<Vec<Shared>, Error> {
        self.exchange().map_err(|error| self.proofs.gravest(error))
    }

    /// See [`trefoil_gates::Gates::on_rows`].
    pub fn on_rows(
        &mut self,
        op: &RowOp,
        chunk: usize,
        controls: &[&Shared],
        planes: &[&Shared],
    ) -> Result<Vec<Shared>, Error> {
        let results = self.confirm().and_then(|()| match op {
            RowOp::Permute(pass) => self.rows.permute(pass, chunk, planes),
            RowOp::Open => self.rows.open(Proved::wait_for(&mut self.proofs)?, planes),
            RowOp::Pick { .. } | RowOp::Steer(_) => crate::rows::alone(op, chunk, controls, planes),
        });
        results.map_err(|error| self.proofs.gravest(error))
    }

    fn add_gate(&mut self, gate: Gate, share: Option<Plane>) -> Result<(), Error> {
        let share = share.unwrap_or_else(|| self.masker.share(&gate));
        self.unsent.push((gate, share));
        let unsent_bits: usize = self.unsent.iter().map(|(gate, _)| gate.len()).sum();
        if unsent_bits >= MESSAGE_BITS { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<(), Error> {
        self.lane
            .send_planes(Peer::Previous, &self.unsent.iter().map(|(_, share)| share).collect::<Vec<_>>())?;
        self.sent.push(take(&mut self.unsent));
        Ok(())
    }

    fn exchange(&mut self) -> Result<Vec<Shared>, Error> {
        let short = take(&mut self.short);
        if !short.is_empty() {
            self.add_gate(Gate { products: vec![Product::pack(&short)] }, None)?;
        }
        self.flush()?;
        self.confirm()?;
        let mut results = Vec::new();
        for batch in take(&mut self.sent) {
            let lens: Vec<usize> = batch.iter().map(|(gate, _)| gate.len()).collect();
            for ((gate, share), received) in batch.into_iter().zip(self.lane.recv_planes(Peer::Next, &lens)?)
            {
                let result = Shared::new([share, received]);
                self.proofs.record(gate, result.clone())?;
                results.push(result);
            }
        }
        self.proofs.end_round()?;
        Ok(match results.pop_if(|_| !short.is_empty()) {
            Some(packed) => unpack(take(&mut self.places), results, &packed),
            None => {
                self.places.clear();
                results
            }
        })
    }
}

/// Puts a round's results in the order in which they were asked for.
fn unpack(places: Vec<Place>, alone: Vec<Shared>, packed: &Shared) -> Vec<Shared> {
    let (mut alone, mut end) = (alone.into_iter(), 0);
    let result = |place| match place {
        Place::Alone => alone.next(),
        Place::Packed { len, products } => {
            let pieces = (0..products).map(|_| {
                end += len;
                packed.slice(end - len, len)
            });
            pieces.reduce(|sum, piece| Shared::linear(Linear::Xor, &[&sum, &piece]))
        }
    };
    places.into_iter().map(result).collect::<Option<_>>().expect("every place has its result")
}
