//! The jobs that store the same data again, under fresh shares, and without the patients who have withdrawn.

use trefoil_gates::{Circuit, Graph, Shape, Wire};

use crate::lists::{Input, Purge, Sent};
use crate::stored::Stored;

/// Rewrites raw batches, each in its own schema and sizes. Each comes with the numbers of the `lists` of patients that
/// apply to it.
///
/// The graph reads the datasets of the batches and then those of the lists, numbered through. It has a group of
/// outputs for each dataset of a batch that has rows.
pub fn rewrite_graph(batches: &[(Sent<'_>, Vec<usize>)], lists: &[Sent<'_>]) -> Graph {
    let all: Vec<Sent> = batches.iter().map(|(sent, _)| *sent).chain(lists.iter().copied()).collect();
    let (inputs, mut c, mut outputs) = (Input::all(0, &all), Circuit::new(), Vec::new());
    for (&batch, (_, applying)) in inputs.iter().zip(batches) {
        let lists: Vec<Input> = applying.iter().map(|&number| inputs[batches.len() + number]).collect();
        let (schema, sizes) = (batch.sent.source.schema, batch.sent.source.sizes);
        for (number, &extent) in sizes.table_groups.iter().enumerate().filter(|(_, extent)| extent.rows > 0) {
            let layout = &schema.table_groups[number].layout;
            let rows = Stored::new(&mut c, batch.first_dataset + number, layout, extent);
            let purge = Purge::new(&mut c, schema, layout, &lists);
            let purged = purge.apply(&mut c, &rows, &purge.provenance_of_batch(batch));
            outputs.push((rows.shape, purged.unwrap_or(rows.planes)));
        }
    }
    c.finish(&outputs)
}

/// Copies datasets, each given by its shape and its number of planes. It takes no gate: the shares are drawn afresh
/// when the outputs are stored. There is a group of outputs for each dataset that has chunks.
pub fn copy_graph(datasets: &[(Shape, usize)]) -> Graph {
    let mut c = Circuit::new();
    let filled = datasets.iter().enumerate().filter(|(_, (shape, _))| shape.chunks > 0);
    let copy = |(dataset, &(shape, planes)): (usize, &(Shape, usize))| -> (Shape, Vec<Wire>) {
        (shape, (0..planes).map(|plane| c.stored(dataset, plane, shape)).collect())
    };
    let outputs: Vec<_> = filled.map(copy).collect();
    c.finish(&outputs)
}
