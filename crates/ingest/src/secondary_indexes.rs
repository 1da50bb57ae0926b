//! The further orders of each chunk, which a merge works out last.

use trefoil_bits::Plane;
use trefoil_circuits::secondary_index::SecondaryIndex;
use trefoil_gates::plain::evaluate;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::Layout;

/// Fills in the planes of the layout's secondary indexes.
pub(crate) fn derive(c: &mut Circuit, layout: &Layout, shape: Shape, planes: &mut [Wire]) {
    for stored in layout.partitions.iter().filter(|it| !it.is_clustered()) {
        let copied: Vec<Wire> = stored.copied.iter().map(|&plane| planes[plane]).collect();
        let partition = SecondaryIndex::new(c, shape, &planes[stored.key.clone()], &copied);
        planes[stored.planes.clone()].copy_from_slice(&partition.store(c, stored.planes.len()));
    }
}

/// The same on plain bits. Switches have no simpler definition than the circuit that sets them.
/// With no `chunk_len`, they are not kept.
pub(crate) fn derive_plain(layout: &Layout, chunk_len: Option<usize>, planes: &mut [Plane]) {
    let numbers = || layout.partitions.iter().flat_map(|partition| partition.planes.clone());
    let Some(chunk_len) = chunk_len.filter(|_| !planes[0].is_empty()) else {
        return numbers().for_each(|number| planes[number] = Plane::zeros(planes[0].len()));
    };
    let (mut c, shape) = (Circuit::new(), Shape::new(planes[0].len() / chunk_len, chunk_len));
    let mut wires: Vec<Wire> = (0..layout.planes).map(|plane| c.stored(0, plane, shape)).collect();
    derive(&mut c, layout, shape, &mut wires);
    let graph = c.finish(&[(shape, numbers().map(|number| wires[number]).collect())]);
    let made = evaluate(&graph, |_, plane, chunk| planes[plane].slice(chunk * chunk_len, chunk_len));
    numbers().zip(made.concat()).for_each(|(number, plane)| planes[number] = plane);
}
