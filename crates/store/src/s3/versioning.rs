//! Whether a bucket keeps what is deleted. Once it has had versioning, that can only be suspended, and old versions stay.

use std::time::Duration;

use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::signer::{Method, SignedUrlOptions, Signer};
use reqwest::StatusCode;
use trefoil_wire::stretched;

use crate::StoreError;

const TIMEOUT: Duration = Duration::from_secs(20);
/// As far as S3 lets clocks differ.
const VALIDITY: Duration = Duration::from_secs(15 * 60);

/// The library has no call for GetBucketVersioning, and only signs it.
pub(crate) async fn has_had_versioning(bucket: &AmazonS3) -> Result<bool, StoreError> {
    let options = SignedUrlOptions::new().with_query([("versioning", "")]);
    let url = bucket.signed_url_opts(Method::GET, &Path::default(), VALIDITY, &options).await?;
    let failed = |error: reqwest::Error| object_store::Error::Generic {
        store: "S3",
        source: error.without_url().into(),
    };
    let client = super::direct_client().build().map_err(failed)?;
    let reply = client.get(url).timeout(stretched(TIMEOUT)).send().await.map_err(failed)?;
    match reply.status() {
        StatusCode::NOT_IMPLEMENTED => Ok(false),
        StatusCode::FORBIDDEN => Err(StoreError::Configuration(
            "the bucket does not say whether it erases what is deleted. Allow s3:GetBucketVersioning".into(),
        )),
        _ => {
            let text = reply.error_for_status().map_err(failed)?.text().await.map_err(failed)?;
            Ok(text.contains(">Enabled<") || text.contains(">Suspended<"))
        }
    }
}
