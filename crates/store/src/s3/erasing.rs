//! Whether a bucket keeps what is deleted, as old versions or by soft deletion.
//!
//! Once a bucket has had versioning, that can only be suspended, and old versions stay. Google Cloud Storage also keeps
//! deleted objects for a week by default, and S3's protocol has no question for that. So only its operator can tell.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer};
use object_store::client::{HttpRequest, HttpRequestBody};
use reqwest::{Response, StatusCode, Url};
use trefoil_wire::stretched;

use crate::StoreError;

const TIMEOUT: Duration = Duration::from_secs(20);
/// Google Cloud Storage has it in its replies, under whatever name it is reached.
const GOOGLE_HEADER: &str = "x-guploader-uploadid";
/// The addresses, without keys and separated by commas, of the buckets whose operator has turned soft deletion off.
const SOFT_DELETE_IS_OFF: &str = "TREFOIL_SOFT_DELETE_IS_OFF";

const VERSIONS: &str = "bucket has had versioning, so it erases nothing. Its operator must move to a new one, and delete the old";
const SOFT_DELETION: &str = "bucket is Google's, whose soft deletion keeps what is erased. Its operator must turn that \
                             off, wait for its period to pass, and name the bucket in TREFOIL_SOFT_DELETE_IS_OFF";

/// A bucket's client, and what it takes to sign a request for which the library has no call.
#[derive(Debug)]
pub(crate) struct S3Bucket {
    pub objects: Arc<AmazonS3>,
    /// Without credentials.
    address: String,
    region: String,
    is_paid_by_requester: bool,
    soft_delete_is_off: bool,
}

impl S3Bucket {
    pub(super) fn new(builder: AmazonS3Builder, url: &Url) -> Result<Self, StoreError> {
        let address = format!("{}{}", url.origin().ascii_serialization(), url.path().trim_end_matches('/'));
        let setting = |key| builder.get_config_value(&key);
        Ok(Self {
            region: setting(AmazonS3ConfigKey::Region).unwrap_or_else(|| "us-east-1".to_owned()),
            is_paid_by_requester: setting(AmazonS3ConfigKey::RequestPayer).is_some_and(|it| it != "false"),
            soft_delete_is_off: names(&super::variable(SOFT_DELETE_IS_OFF).unwrap_or_default(), &address),
            address,
            objects: builder.build()?.into(),
        })
    }

    /// Why deleted objects may still be there. The text begins with "bucket".
    pub(crate) async fn why_not_erasing(&self) -> Result<Option<&'static str>, StoreError> {
        let reply = self.get_versioning().await?;
        let may_delete_softly = reply.headers().contains_key(GOOGLE_HEADER) && !self.soft_delete_is_off;
        let versioning = match reply.status() {
            StatusCode::NOT_IMPLEMENTED => String::new(),
            StatusCode::FORBIDDEN => {
                let why =
                    "the bucket does not say whether it erases what is deleted. Allow s3:GetBucketVersioning";
                return Err(StoreError::Configuration(why.into()));
            }
            _ => reply.error_for_status().map_err(failed)?.text().await.map_err(failed)?,
        };
        let has_versions = versioning.contains(">Enabled<") || versioning.contains(">Suspended<");
        Ok(has_versions.then_some(VERSIONS).or(may_delete_softly.then_some(SOFT_DELETION)))
    }

    /// The signature is in a header, like all others, since a bucket's policy may forbid presigned URLs.
    async fn get_versioning(&self) -> Result<Response, StoreError> {
        let (url, mut signed) =
            (format!("{}/?versioning=", self.address), HttpRequest::new(HttpRequestBody::empty()));
        *signed.uri_mut() = url.parse().map_err(|_| StoreError::Configuration(format!("{url} is no URL")))?;
        let credential = self.objects.credentials().get_credential().await?;
        let signer = AwsAuthorizer::new(&credential, "s3", &self.region);
        signer.with_request_payer(self.is_paid_by_requester).try_authorize(&mut signed, None)?;
        let request = super::direct_client().build().map_err(failed)?.get(url).timeout(stretched(TIMEOUT));
        request.headers(signed.into_parts().0.headers).send().await.map_err(failed)
    }
}

fn names(list: &str, address: &str) -> bool {
    list.split(',').any(|it| it.trim().trim_end_matches('/') == address)
}

fn failed(error: reqwest::Error) -> StoreError {
    object_store::Error::Generic { store: "S3", source: error.without_url().into() }.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_operator_s_statement_about_this_bucket_rules_soft_deletion_out() {
        let (host, requests) = super::super::tests::server("200 OK\r\nX-GUploader-UploadID: 1".into());
        let mut bucket =
            super::super::open(&format!("http://key:secret@{host}/shares").parse().unwrap()).unwrap();
        for (list, why) in [
            (format!("http://{host}/backups,true"), Some(SOFT_DELETION)),
            (format!("http://{host}/backups, http://{host}/shares/"), None),
        ] {
            bucket.soft_delete_is_off = names(&list, &bucket.address);
            assert_eq!(bucket.why_not_erasing().await.unwrap(), why);
            let request = requests.recv().unwrap();
            assert!(request.starts_with("GET /shares/?versioning= "), "{request}");
            assert!(request.contains("authorization: AWS4-HMAC-SHA256 Credential=key/"), "{request}");
        }
    }
}
