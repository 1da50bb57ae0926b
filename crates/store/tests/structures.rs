//! How a manifest lists structures, and how it keeps those of earlier formats.

use trefoil_schema::{
    Definition, Extent, Order, STRUCTURES_FORMAT, SchemaVersion, Selection, Sizes, Structure,
};
use trefoil_store::{RecordedSchema, decode, encode};

const EXTENT: Extent = Extent { rows: 9, chunks: 2, len: 8, block: 1 };

fn tidewater(format: u32) -> RecordedSchema {
    let ddl = include_str!("../../../workload/schema.sql").into();
    let first = SchemaVersion::first(Definition { ddl, hospitals: 18, capacities: Vec::new() }).unwrap();
    RecordedSchema::in_format(first, format)
}

#[test]
fn sizes_of_format_3_keep_their_bytes_and_their_datasets_and_have_no_structure() {
    let projections = [(0_usize, vec![0_usize, 5], vec![(0_u32, 7_usize)])].to_vec();
    let orders = [(0_usize, vec![(3_usize, 6_usize)])].to_vec();
    let of_set = Extent { rows: 3, chunks: 1, len: 4, block: 1 };
    let cells = vec![(0_usize, vec![(i32::MIN, i32::MAX)])];
    let sets = vec![(0_usize, cells, vec![(0_usize, 3_usize)], of_set, vec![0_usize, 2])];
    let (indexed, counts) = (vec![0_usize], Vec::<()>::new());
    let bytes = encode(&(vec![EXTENT], vec![3_usize, 6], projections, indexed, 4_u32, orders, counts, sets));

    let sizes: Sizes = decode(&bytes).unwrap();
    assert_eq!(encode(&sizes), bytes);
    assert_eq!(sizes.structures, []);
    assert_eq!(Vec::from_iter(sizes.extents()), [EXTENT, of_set]);
}

#[test]
fn structures_have_numbered_fields() {
    let (rows, order) = (Selection::All { table_group: 0 }, Order::Clustered { key: 3..6 });
    let structures = vec![Structure { rows, order, planes: vec![7], dataset: 1, ..Structure::default() }];
    let sizes = Sizes { table_groups: vec![EXTENT], table_rows: vec![9], structures, ..Sizes::default() };
    let (mark, own) = ([0, 0, 0, 0, 5], [1, 1, 9, 2, 8, 1, 2, 1, 9]);
    let bytes = [&mark[..], &own, &[5, 1], &[2, 2, 3, 6], &[3, 1, 7], &[4, 1], &[0, 0]].concat();
    assert_eq!(encode(&sizes), bytes);
    assert_eq!(decode(&bytes), Some(sizes));
}

#[test]
fn only_a_record_of_format_4_gives_a_merge_structures() {
    for format in 1..=STRUCTURES_FORMAT {
        let written = tidewater(format);
        let read = RecordedSchema::read(written.id, written.record.clone()).unwrap();
        assert_eq!((read.format(), &read.version), (format, &written.version));

        let sizes = Sizes::new(&read.version.schema, vec![6_000_000, 60_000_000, 9_000_000]);
        assert_eq!(decode(&encode(&sizes)), Some(sizes.clone()));
        let earliest_form = encode(&(&sizes.table_groups, &sizes.table_rows, [0_u8; 3]));
        assert_eq!(encode(&sizes) == earliest_form, format < STRUCTURES_FORMAT);
        let datasets = sizes.structures.iter().flat_map(|it| it.datasets(&sizes)).map(|(number, _)| number);
        assert!(datasets.eq(1..if format < STRUCTURES_FORMAT { 1 } else { 25 }));
    }
}
