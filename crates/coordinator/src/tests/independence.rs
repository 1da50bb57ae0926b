//! What one party stores and receives looks like uniform noise, whatever the data.
//!
//! Every row of a run is the same, so any trace of the data would be a bias, or a linear relation among planes. Two
//! runs on opposite rows that both pass cannot be told apart by these means.

use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_store::{Dataset, holders_of};
use trefoil_wire::{PARTIES, Party, Policy};

use super::tapped::Tapped;
use crate::ledger::tests::cluster::SCHEMA;

/// One whole chunk, with no padding.
const ROWS: usize = 1 << 14;
const PLANE_BYTES: usize = ROWS / 8;
/// Uniform bits stray this far once in 10^11 tries.
const MAX_DEVIATIONS: f64 = 7.0;
/// Relations are looked for in the first bits of each plane, among so few planes that chance makes none.
const WINDOW_WORDS: usize = 64;
const PLANES_AT_ONCE: usize = 3000;

/// All that one party has, as planes and messages.
#[derive(Clone, Default)]
struct View {
    stored: Vec<Vec<u8>>,
    /// Those that it sent too, since with those that it got they are its two shares of each product.
    gates: Vec<Vec<u8>>,
    /// Proofs and resharings. A resharing is a sum of things in the view, by design.
    others: Vec<Vec<u8>>,
}

impl View {
    /// How the view differs from noise, if it does.
    fn flaw(&self) -> Option<String> {
        // The last byte of a message may be padding.
        let streams =
            || [&self.stored, &self.gates, &self.others].into_iter().flatten().map(|it| &it[..it.len() - 1]);
        if let Some(stream) =
            streams().find(|stream| stream.len() >= 64 && bias(stream).abs() > MAX_DEVIATIONS)
        {
            return Some(format!("a stream of {} bytes is biased", stream.len()));
        }
        if unevenness(streams().flatten()) > MAX_DEVIATIONS {
            return Some("some bytes are more common than others".into());
        }
        let gates: Vec<&[u8]> =
            self.gates.iter().flat_map(|message| message.chunks_exact(PLANE_BYTES)).collect();
        let ones = [0xff; PLANE_BYTES];
        let always = || self.stored.iter().map(Vec::as_slice).chain([&ones[..]]);
        let is_related = |some: &[&[u8]]| !are_independent(always().chain(some.iter().copied()));
        gates
            .chunks(PLANES_AT_ONCE - self.stored.len())
            .any(is_related)
            .then(|| "some planes add up to a constant".into())
    }
}

/// By how many standard deviations there are more ones than zeros.
fn bias(bytes: &[u8]) -> f64 {
    let (ones, bits) = (bytes.iter().map(|byte| byte.count_ones()).sum::<u32>(), 8.0 * bytes.len() as f64);
    (2.0 * f64::from(ones) - bits) / bits.sqrt()
}

/// Chi-squared over the 256 values, in standard deviations (Wilson and Hilferty).
fn unevenness<'a>(bytes: impl Iterator<Item = &'a u8>) -> f64 {
    let mut counts = [0.0; 256];
    bytes.for_each(|&byte| counts[usize::from(byte)] += 1.0);
    let (expected, variance) = (counts.iter().sum::<f64>() / 256.0, 2.0 / (9.0 * 255.0));
    let chi_squared: f64 = counts.iter().map(|count| (count - expected).powi(2) / expected).sum();
    ((chi_squared / 255.0).cbrt() - 1.0 + variance) / variance.sqrt()
}

/// Gaussian elimination over bits.
fn are_independent<'a>(mut planes: impl Iterator<Item = &'a [u8]>) -> bool {
    let mut basis = vec![None::<[u64; WINDOW_WORDS]>; 64 * WINDOW_WORDS];
    planes.all(|plane| {
        let mut row: [u64; WINDOW_WORDS] =
            std::array::from_fn(|at| u64::from_le_bytes(plane.as_chunks().0[at]));
        while let Some(word) = row.iter().position(|&word| word != 0) {
            match &mut basis[64 * word + row[word].trailing_zeros() as usize] {
                Some(known) => row.iter_mut().zip(known).for_each(|(word, known)| *word ^= *known),
                free => return free.replace(row).is_none(),
            }
        }
        false
    })
}

/// The three views of two uploads, their merge, and a query, when every visit is by `person`.
async fn views(person: u64) -> [View; PARTIES] {
    let (network, views) =
        (Tapped::start(SCHEMA, Policy::Open).await, Arc::new(Mutex::new(<[View; PARTIES]>::default())));
    let shared = views.clone();
    network.watch(move |message| {
        let (mut views, ends) = (shared.lock(), [message.path.to.party, message.path.from.party]);
        match message.kind.as_str() {
            "mesh: gate" => {
                ends.into_iter().for_each(|party| views[party].gates.push(message.payload().into()))
            }
            "mesh: proof" | "mesh: resharing" => views[ends[0]].others.push(message.payload().into()),
            _ => {}
        }
        message.pass();
    });
    let (cluster, mut datasets) = (&network.cluster, Vec::<Dataset>::new());
    for hospital in [1, 2] {
        cluster.upload_tables(hospital, "first", [&[person; ROWS], &[]]).await.unwrap();
        datasets.extend(cluster.newest(0).await.change.added[0].manifest.datasets.clone());
    }
    datasets.extend(cluster.newest(0).await.manifest.datasets.clone());
    let sql = "SELECT COUNT(DISTINCT person), SUM(person) FROM visits WHERE person > 500";
    trefoil_client::query::run(&network.researcher, sql, None, drop).await.unwrap();

    let mut views = views.lock().clone();
    for (share, party) in (0..PARTIES).flat_map(|share| holders_of(share).map(|party: Party| (share, party)))
    {
        for id in datasets.iter().flat_map(|dataset| dataset.objects_of_share(share)) {
            let planes = cluster.shares(party).read(&id, &Vec::from_iter(0..id.size.planes)).await.unwrap();
            views[party].stored.extend(planes.iter().map(|plane| plane.as_ref().to_vec()));
        }
    }
    views
}

#[tokio::test(flavor = "multi_thread")]
async fn one_partys_view_is_noise_and_planted_leaks_are_not() {
    let (zeros, ones) = tokio::join!(views(0), views(1000));
    for view in zeros.iter().chain(&ones) {
        let bytes = |streams: &[Vec<u8>]| streams.iter().map(Vec::len).sum::<usize>();
        println!(
            "{:?} bytes stored, of gates, and of others",
            [&view.stored, &view.gates, &view.others].map(|it| bytes(it))
        );
        assert!(view.gates.len() > 100 && !view.others.is_empty());
        assert_eq!(view.flaw(), None);
    }

    let [view, neighbour, _] = ones;
    let third_share = neighbour.stored.iter().find(|plane| !view.stored.contains(plane)).unwrap().clone();
    let unmasked_product = view.stored[0].iter().zip(&view.stored[1]).map(|(a, b)| a & b).collect();
    let mask_used_again =
        view.gates.iter().find(|it| it.len() >= PLANE_BYTES).unwrap().iter().map(|byte| !byte).collect();
    for leak in [third_share, unmasked_product, mask_used_again] {
        let mut leaky = view.clone();
        leaky.gates.insert(0, leak);
        assert!(leaky.flaw().is_some());
    }
}
