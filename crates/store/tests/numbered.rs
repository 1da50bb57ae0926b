//! Numbered fields, in the encoding of the store.

use trefoil_schema::numbered;
use trefoil_schema::numbered::Numbered;
use trefoil_store::{decode, encode};

#[derive(Debug, Default, PartialEq)]
struct Earlier {
    name: String,
}
numbered!(Earlier { 1: name });

#[derive(Debug, Default, PartialEq)]
struct Later {
    name: String,
    count: u32,
}
numbered!(Later { 1: name, 2: count });

#[test]
fn a_new_field_changes_no_earlier_bytes_and_an_earlier_release_refuses_it() {
    let later = |count| Later { name: "a".into(), count };
    let earlier = encode(&Numbered(&Earlier { name: "a".into() }));
    assert_eq!(earlier, [1, 1, b'a', 0]);
    assert_eq!(encode(&Numbered(&later(0))), earlier);

    let bytes = encode(&Numbered(&later(7)));
    assert_eq!(decode(&bytes).map(|Numbered(it)| it), Some(later(7)));
    assert!(decode::<Numbered<Earlier>>(&bytes).is_none());
    for damaged in [&[2, 7, 1, 1, b'a', 0][..], &[2, 7, 2, 7, 0], &[2, 7]] {
        assert!(decode::<Numbered<Later>>(damaged).is_none());
    }
}
