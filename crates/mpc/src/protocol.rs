//! The gate interface on shares: rounds of gates on the calling thread, and their proofs on others.

use std::mem::{replace, take};
use std::sync::Arc;

use trefoil_bits::{Isa, Plane};
use trefoil_gates::{Factor, Gates, Linear};

use crate::gate::{Gate, Product, is_packed};
use crate::keys::Keys;
use crate::link::Lane;
use crate::proof::Proofs;
use crate::{AttemptId, Error, Peer, Shared};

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
    lane: Lane,
    isa: Isa,
    is_confirmed: bool,
    gates_sent: u64,
    /// The present round's gates with this party's share of each, and its products that wait to be packed.
    sent: Vec<(Gate, Plane)>,
    short: Vec<Product>,
    places: Vec<Place>,
    proofs: Proofs,
}

impl Protocol {
    pub fn new(id: AttemptId, lane: Lane, keys: Keys, isa: Isa) -> Protocol {
        let keys = Arc::new(keys);
        let proofs = Proofs::new(lane.clone(), keys.clone(), isa);
        let (sent, short, places) = Default::default();
        Protocol { id, keys, lane, isa, is_confirmed: false, gates_sent: 0, sent, short, places, proofs }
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

    fn send(&mut self, products: Vec<Product>) -> Result<(), Error> {
        let gate = Gate { number: self.gates_sent, products };
        self.gates_sent += 1;
        let share = gate.share(self.isa, &self.keys);
        self.lane.send(Peer::Previous, share.clone())?;
        self.sent.push((gate, share));
        Ok(())
    }

    fn exchange(&mut self) -> Result<Vec<Shared>, Error> {
        let short = take(&mut self.short);
        if !short.is_empty() {
            self.send(vec![Product::pack(&short)])?;
        }
        self.confirm()?;
        let mut results = Vec::with_capacity(self.sent.len());
        for (gate, share) in take(&mut self.sent) {
            let received = self.lane.recv_plane(Peer::Next, gate.len())?;
            self.proofs.record(gate, received.clone())?;
            results.push(Shared::new([share, received]));
        }
        self.proofs.poll()?;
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

impl Gates for Protocol {
    type Value = Shared;
    type Error = Error;

    fn public(&mut self, plane: Plane) -> Shared {
        Shared::public(plane)
    }

    fn linear(&mut self, op: Linear, operands: &[&Shared]) -> Shared {
        Shared::linear(op, operands)
    }

    fn multiply(&mut self, products: &[[Factor<'_, Shared>; 2]]) -> Result<(), Error> {
        let len = products[0][0].value.len();
        assert!(products.as_flattened().iter().all(|factor| factor.value.len() == len));
        if is_packed(len) {
            self.places.push(Place::Packed { len, products: products.len() });
            self.short.extend(products.iter().map(Product::new));
            return Ok(());
        }
        self.places.push(Place::Alone);
        self.send(products.iter().map(Product::new).collect()).map_err(|error| self.proofs.gravest(error))
    }

    fn finish_round(&mut self) -> Result<Vec<Shared>, Error> {
        self.exchange().map_err(|error| self.proofs.gravest(error))
    }
}
