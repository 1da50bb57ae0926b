//! Three parties in one process, for tests and benchmarks, with a hook that alters their messages.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use trefoil_bits::{Assembly, Isa, Plane};
use trefoil_gates::rows::Seed;
use trefoil_gates::{Graph, Origin, Piece, Program, Task};

use crate::{
    Error, Handshake, LANES, Link, LinkError, Party, Peer, Shared, Tape, Verified, reconstruct, split,
};

/// The seeds of every world's shuffles.
pub const SEEDS: [Seed; 3] = [[1; 32], [2; 32], [3; 32]];

/// Names one message of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Envelope {
    /// The sender.
    pub from: Party,
    /// The receiver.
    pub to: Party,
    /// Lane 0 has the handshake and the gates; lane 1 has their proofs.
    pub lane: u8,
    /// How many messages went this way on this lane before.
    pub index: usize,
}

type Hook = Arc<dyn Fn(Envelope, &mut Vec<u8>) + Send + Sync>;

/// What an attempt gives one party.
pub type Outcome = Result<(Vec<Shared>, Verified), Error>;

/// Three parties, and the network between them.
#[derive(Clone)]
pub struct World {
    /// The time that every message takes.
    pub delay: Duration,
    /// The instruction set of each party.
    pub isas: [Isa; 3],
    /// The message whose sending fails, as on a connection that breaks.
    pub failed_send: Option<Envelope>,
    hook: Option<Hook>,
}

impl Default for World {
    fn default() -> World {
        World { delay: Duration::ZERO, isas: [Isa::best(); 3], failed_send: None, hook: None }
    }
}

impl World {
    /// A world in which `hook` sees every message, and may alter it.
    pub fn with_hook(hook: impl Fn(Envelope, &mut Vec<u8>) + Send + Sync + 'static) -> World {
        World { hook: Some(Arc::new(hook)), ..World::default() }
    }

    /// Runs `act` as each party at once, over fresh links. A party that fails hangs up.
    pub fn each_party<T: Send>(
        &self,
        act: impl Fn(Party, Arc<dyn Link>) -> Result<T, Error> + Sync,
    ) -> [Result<T, Error>; 3] {
        let pipes = Arc::new(std::array::from_fn(|_| Default::default()));
        let play = |party: Party| {
            let link = Arc::new(MemoryLink { party, world: self.clone(), pipes: Arc::clone(&pipes) });
            act(party, link.clone()).inspect_err(|_| link.hang_up())
        };
        thread::scope(|scope| {
            let threads = Party::ALL.map(|party| scope.spawn(move || play(party)));
            threads.map(|thread| thread.join().expect("a party panicked"))
        })
    }

    /// One attempt at `program`. `input(party, index)` gives a party's shares of an input.
    pub fn attempt(
        &self,
        program: &Program,
        chunk: usize,
        input: impl Fn(Party, usize) -> Shared + Sync,
    ) -> [Outcome; 3] {
        self.play(&Tape::new(program), chunk, input)
    }

    /// The same for a program that has been compiled.
    pub fn play(
        &self,
        tape: &Tape,
        chunk: usize,
        input: impl Fn(Party, usize) -> Shared + Sync,
    ) -> [Outcome; 3] {
        self.each_party(|party, link| {
            let mut session =
                Handshake::exchange(party, link)?.with_isa(self.isas[party.index()]).start(b"test")?;
            session.set_seeds([party, party.peer(Peer::Next)].map(|share| SEEDS[share.index()]));
            // An attempt ends, with its proofs, before the next begins.
            session.vouch_for_inputs();
            let (outputs, proving) = session.run(tape, chunk, |index| Ok::<_, Error>(input(party, index)))?;
            Ok((outputs, proving.finish()?))
        })
    }

    /// Like [`trefoil_gates::plain::evaluate`], but on shares. If parties fail, tampering is reported first.
    pub fn evaluate(
        &self,
        graph: &Graph,
        stored: impl Fn(usize, usize, usize) -> Plane,
    ) -> Result<Vec<Vec<Plane>>, Error> {
        let joined = |chunks: &Vec<[Shared; 3]>| {
            let chunks =
                chunks.iter().map(|held| reconstruct(held.each_ref())).collect::<Result<Vec<_>, _>>()?;
            Ok(Plane::concat(&chunks.iter().collect::<Vec<_>>()))
        };
        let groups =
            self.evaluate_shares(graph, |dataset, plane, chunk| split(&stored(dataset, plane, chunk)))?;
        groups.iter().map(|group| group.iter().map(joined).collect()).collect()
    }

    /// The same from given shares to shares: for each group of outputs, each plane and each chunk, those of each party.
    pub fn evaluate_shares(
        &self,
        graph: &Graph,
        stored: impl Fn(usize, usize, usize) -> [Shared; 3],
    ) -> Result<Vec<Vec<Vec<[Shared; 3]>>>, Error> {
        self.evaluate_showing(graph, stored, |_| {})
    }

    /// The same, but `show` is first handed each task, as a function that attempts it in any world.
    pub fn evaluate_showing(
        &self,
        graph: &Graph,
        stored: impl Fn(usize, usize, usize) -> [Shared; 3],
        mut show: impl FnMut(&dyn Fn(&World) -> [Outcome; 3]),
    ) -> Result<Vec<Vec<Vec<[Shared; 3]>>>, Error> {
        let mut held = Held::new();
        for task in graph.tasks() {
            let stage = &graph.stages[task.stage];
            let inputs: Vec<_> =
                (0..stage.inputs.len()).map(|i| gather(graph, task, i, &mut held, &stored)).collect();
            let attempt = |world: &World| {
                world.attempt(&stage.program, task.chunk, |party, i| inputs[i][party.index()].clone())
            };
            show(&attempt);
            let outcomes = attempt(self);
            let errors = outcomes.iter().filter_map(|outcome| outcome.as_ref().err());
            if let Some(error) = errors.min_by_key(|error| !matches!(error, Error::Tampering(_))) {
                return Err(error.clone());
            }
            let outputs = outcomes.map(|outcome| outcome.expect("there was no error").0);
            for index in 0..outputs[0].len() {
                let origin = Origin::Output { stage: task.stage, index };
                held.insert((origin, task.chunk), outputs.each_ref().map(|of_party| of_party[index].clone()));
            }
        }
        let output = |stage: usize, index: usize| {
            let chunk = |chunk| held[&(Origin::Output { stage, index }, chunk)].clone();
            (0..graph.stages[stage].chunks).map(chunk).collect()
        };
        Ok(graph
            .outputs
            .iter()
            .map(|group| group.indices.iter().map(|&i| output(group.stage, i)).collect())
            .collect())
    }
}

/// What the three parties hold of each chunk of each plane.
type Held = BTreeMap<(Origin, usize), [Shared; 3]>;

fn gather(
    graph: &Graph,
    task: Task,
    index: usize,
    held: &mut Held,
    stored: impl Fn(usize, usize, usize) -> [Shared; 3],
) -> [Shared; 3] {
    let stage = &graph.stages[task.stage];
    let read = |piece| match piece {
        Piece::Zeros(len) => Party::ALL.map(|_| Shared::public(Plane::zeros(len))),
        Piece::Range { source, chunk, start, len } => {
            let origin = stage.inputs[index].origins[source];
            let whole = held.entry((origin, chunk)).or_insert_with(|| match origin {
                Origin::Stored { dataset, plane } => stored(dataset, plane, chunk),
                Origin::Output { .. } => unreachable!("a task runs after those that it reads"),
            });
            whole.each_ref().map(|shared| shared.slice(start, len))
        }
    };
    let pieces: Vec<[Shared; 3]> = stage.pieces(index, task.chunk).map(read).collect();
    [0, 1, 2].map(|party| Shared::concat(&pieces.iter().map(|piece| &piece[party]).collect::<Vec<_>>()))
}

/// A message, and the time at which it is due.
type InFlight = (Instant, Bytes);

/// One lane in one direction.
struct Pipe {
    /// `None` once the sender has hung up. The number counts the messages sent.
    sender: Mutex<Option<(Sender<InFlight>, usize)>>,
    receiver: Mutex<Receiver<InFlight>>,
}

impl Default for Pipe {
    fn default() -> Pipe {
        let (sender, receiver) = channel();
        Pipe { sender: Mutex::new(Some((sender, 0))), receiver: Mutex::new(receiver) }
    }
}

struct MemoryLink {
    party: Party,
    world: World,
    /// By sender, receiver and lane.
    pipes: Arc<[[[Pipe; LANES]; 3]; 3]>,
}

impl MemoryLink {
    /// As on the mesh, the peers notice when they wait for this party, and not when they send to it.
    fn hang_up(&self) {
        for pipe in self.pipes[self.party.index()].as_flattened() {
            pipe.sender.lock().expect("no holder panics").take();
        }
    }
}

/// A message in aligned memory, as a worker's link gives it.
fn assemble(parts: &[&[u8]]) -> Bytes {
    let mut assembly = Assembly::new(parts.iter().map(|part| part.len()).sum());
    parts.iter().for_each(|part| assembly.push(part));
    assembly.finish()
}

fn hung_up() -> LinkError {
    LinkError("a party has hung up".into())
}

impl Link for MemoryLink {
    fn send(&self, to: Peer, lane: u8, parts: &[&[u8]]) -> Result<(), LinkError> {
        let (from, to) = (self.party, self.party.peer(to));
        let pipe = &self.pipes[from.index()][to.index()][usize::from(lane)];
        let mut sender = pipe.sender.lock().expect("no holder panics");
        let (sender, sent) = sender.as_mut().ok_or_else(hung_up)?;
        let envelope = Envelope { from, to, lane, index: *sent };
        if self.world.failed_send == Some(envelope) {
            return Err(hung_up());
        }
        let message = match &self.world.hook {
            Some(hook) => {
                let mut bytes = parts.concat();
                hook(envelope, &mut bytes);
                assemble(&[&bytes])
            }
            None => assemble(parts),
        };
        *sent += 1;
        sender.send((Instant::now() + self.world.delay, message)).map_err(|_| hung_up())
    }

    fn recv(&self, from: Peer, lane: u8) -> Result<Bytes, LinkError> {
        let pipe = &self.pipes[self.party.peer(from).index()][self.party.index()][usize::from(lane)];
        let (due, message) = pipe.receiver.lock().expect("no holder panics").recv().map_err(|_| hung_up())?;
        thread::sleep(due.saturating_duration_since(Instant::now()));
        Ok(message)
    }
}
