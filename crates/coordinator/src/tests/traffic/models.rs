//! A model sends the same for a table of no patients as for a full one.

use super::{Fault, Policy, assert_equal_traffic};

/// The one patient has no charge, so there no row is left.
#[tokio::test(flavor = "multi_thread")]
async fn models_make_the_same_traffic_for_no_patients() {
    let folder = tempfile::tempdir().unwrap();
    let requests = [
        "logistic 'I(dx_group > 200) ~ charge' ITERATIONS 4",
        "cox 'Surv(admit_date, dx_group > 200) ~ charge' ITERATIONS 2",
    ];
    let queries = requests.map(|request| {
        let path = folder.path().join(&request[..3]);
        std::fs::write(&path, format!("FIT {request}; SELECT * FROM encounters")).unwrap();
        path
    });
    assert_equal_traffic([16, 96, 16], Policy::Open, Fault::Break, &queries).await;
}
