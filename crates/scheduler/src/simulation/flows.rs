//! How flows that each need several resources at once share them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The resources that a flow uses, by their numbers, and how much of each at its greatest speed.
pub type Uses = Vec<(usize, f64)>;

/// The speed of each flow, as a part of its greatest. All speeds rise together, and a flow's stops when one of its resources
/// is used up. What they use is taken from `free`.
pub fn share(flows: &[&Uses], free: &mut [f64]) -> Vec<f64> {
    let (mut wanted, mut users) = (vec![0.0; free.len()], vec![Vec::new(); free.len()]);
    for (flow, uses) in flows.iter().enumerate() {
        for &(resource, amount) in uses.iter().filter(|(_, amount)| *amount > 0.0) {
            wanted[resource] += amount;
            users[resource].push(flow);
        }
    }
    // The speed at which a resource is used up only ever rises. Numbers that are not negative are ordered as their bits are.
    let level = |free: f64, wanted: f64| if wanted > 1e-9 { (free.max(0.0) / wanted).min(1.0) } else { 1.0 };
    let used = (0..free.len()).filter(|&resource| !users[resource].is_empty());
    let mut tightest =
        BinaryHeap::from_iter(used.map(|it| Reverse((level(free[it], wanted[it]).to_bits(), it))));
    let mut speeds = vec![None; flows.len()];
    while let Some(Reverse((known, resource))) = tightest.pop() {
        let speed = level(free[resource], wanted[resource]);
        if speed.to_bits() > known {
            tightest.push(Reverse((speed.to_bits(), resource)));
            continue;
        }
        for &flow in &users[resource] {
            if speeds[flow].is_none() {
                speeds[flow] = Some(speed);
                for &(resource, amount) in flows[flow] {
                    free[resource] -= speed * amount;
                    wanted[resource] -= amount;
                }
            }
        }
    }
    speeds.into_iter().map(|speed| speed.unwrap_or(1.0)).collect()
}

#[test]
fn what_a_flow_cannot_use_goes_to_the_others() {
    let (both, wide_only, idle) = (vec![(0, 4.0), (1, 4.0)], vec![(1, 4.0)], vec![]);
    let mut free = [1.0, 4.0];
    assert_eq!(share(&[&both, &wide_only, &idle], &mut free), [0.25, 0.75, 1.0]);
    assert_eq!(free, [0.0, 0.0]);
}
