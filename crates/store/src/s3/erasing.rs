//! Whether a bucket keeps what is deleted.
//!
//! Once a bucket has had versioning, that can only be suspended, and old versions stay. S3's protocol has no question for
//! any other way of keeping objects. So of a server that is not known here, only its operator can tell.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer};
use object_store::client::{HttpRequest, HttpRequestBody};
use reqwest::{Response, StatusCode, Url};
use tokio::time::{Instant, sleep};
use trefoil_wire::stretched;

use crate::StoreError;

const TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// Google Cloud Storage has it in its replies, under whatever name it is reached.
const GOOGLE_HEADER: &str = "x-guploader-uploadid";
/// The addresses, without keys and separated by commas, of the buckets whose operator states that they keep nothing deleted.
const SOFT_DELETE_IS_OFF: &str = "TREFOIL_SOFT_DELETE_IS_OFF";

const VERSIONS: &str = "bucket has had versioning, so it erases nothing. Its operator must move to a new one, and delete the old";
const SOFT_DELETION: &str = "bucket is Google's, whose soft deletion keeps what is erased. Its operator must turn that \
                             off, wait for its period to pass, and name the bucket in TREFOIL_SOFT_DELETE_IS_OFF";

const UNKNOWN_SERVER: &str = "bucket is on a server that may keep what is deleted. Its operator must make sure that it does \
                              not, and name the bucket in TREFOIL_SOFT_DELETE_IS_OFF";
const UNCOMPACTED: &str = "bucket is on SeaweedFS, which keeps what is deleted until it compacts. Its operator must give \
                           the addresses of its master and filer under [seaweedfs] in the coordinators' settings";

/// What becomes of an object that is deleted from a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Deletion {
    /// The server is known to erase it, or its operator has stated so.
    Erases,
    KeepsVersions,
    /// Google Cloud Storage keeps it for a week by default.
    MayBeSoft,
    /// SeaweedFS keeps it until its volume is compacted, whatever the operator states.
    AwaitsCompaction,
    Unknown,
}

impl Deletion {
    /// Why the object may still be there. The text begins with "bucket".
    pub(crate) fn doubt(self) -> Option<&'static str> {
        match self {
            Self::Erases => None,
            Self::KeepsVersions => Some(VERSIONS),
            Self::MayBeSoft => Some(SOFT_DELETION),
            Self::AwaitsCompaction => Some(UNCOMPACTED),
            Self::Unknown => Some(UNKNOWN_SERVER),
        }
    }
}

/// A bucket's client, and what it takes to sign a request for which the library has no call.
#[derive(Debug)]
pub(crate) struct S3Bucket {
    pub objects: Arc<AmazonS3>,
    /// Without credentials.
    address: String,
    region: String,
    is_paid_by_requester: bool,
    is_of_aws: bool,
    soft_delete_is_off: bool,
    name: String,
}

impl S3Bucket {
    pub(super) fn new(builder: AmazonS3Builder, url: &Url) -> Result<Self, StoreError> {
        let address = format!("{}{}", url.origin().ascii_serialization(), url.path().trim_end_matches('/'));
        let setting = |key| builder.get_config_value(&key);
        Ok(Self {
            region: setting(AmazonS3ConfigKey::Region).unwrap_or_else(|| "us-east-1".to_owned()),
            is_paid_by_requester: setting(AmazonS3ConfigKey::RequestPayer).is_some_and(|it| it != "false"),
            soft_delete_is_off: names(&super::variable(SOFT_DELETE_IS_OFF).unwrap_or_default(), &address),
            is_of_aws: is_of_aws(url),
            name: match url.path().trim_matches('/') {
                "" => url.host_str().unwrap_or_default().split('.').next().unwrap_or_default().into(),
                name => name.into(),
            },
            address,
            objects: builder.build()?.into(),
        })
    }

    pub(super) fn name(&self) -> &str {
        &self.name
    }

    /// Asks the server.
    pub(crate) async fn deletion(&self) -> Result<Deletion, StoreError> {
        let is_busy = |reply: &Response| [408, 429, 500, 502, 503, 504].contains(&reply.status().as_u16());
        let (began, mut reply) = (Instant::now(), self.get_versioning().await);
        // The library does so for every request of its own.
        while reply.as_ref().map_or(true, is_busy) && began.elapsed() < stretched(super::RETRY_TIMEOUT) {
            sleep(RETRY_PAUSE).await;
            reply = self.get_versioning().await;
        }
        let reply = reply?;
        let server = reply.headers().get(reqwest::header::SERVER).and_then(|it| it.to_str().ok());
        let unversioned = if server.is_some_and(|it| it.contains("SeaweedFS")) {
            Deletion::AwaitsCompaction
        } else if self.soft_delete_is_off || self.is_of_aws {
            Deletion::Erases
        } else if reply.headers().contains_key(GOOGLE_HEADER) {
            Deletion::MayBeSoft
        } else {
            Deletion::Unknown
        };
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
        Ok(if has_versions { Deletion::KeepsVersions } else { unversioned })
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

/// Whether it is AWS's own S3. Other names in that domain are machines that anybody can rent.
fn is_of_aws(url: &Url) -> bool {
    let labels = url.host_str().and_then(|host| host.trim_end_matches(".cn").strip_suffix(".amazonaws.com"));
    labels.is_some_and(|labels| {
        labels.rsplit('.').take(3).any(|label| label == "s3" || label.starts_with("s3-"))
            && !labels.split('.').any(|label| label == "elb")
    })
}

fn names(list: &str, address: &str) -> bool {
    list.split(',').any(|it| it.trim().trim_end_matches('/') == address)
}

pub(super) fn failed(error: reqwest::Error) -> StoreError {
    object_store::Error::Generic { store: "S3", source: error.without_url().into() }.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_operator_s_statement_about_this_bucket_counts_and_none_for_seaweedfs() {
        for (header, unstated, stated) in [
            ("X-GUploader-UploadID: 1", Deletion::MayBeSoft, Deletion::Erases),
            ("Server: AmazonS3", Deletion::Unknown, Deletion::Erases),
            ("Server: SeaweedFS 30GB 4.48", Deletion::AwaitsCompaction, Deletion::AwaitsCompaction),
        ] {
            let (host, requests) = super::super::tests::server(format!("200 OK\r\n{header}"));
            let mut bucket =
                super::super::open(&format!("http://key:secret@{host}/shares").parse().unwrap()).unwrap();
            for (list, deletion) in [
                (format!("http://{host}/backups,true"), unstated),
                (format!("http://{host}/backups, http://{host}/shares/"), stated),
            ] {
                bucket.soft_delete_is_off = names(&list, &bucket.address);
                assert_eq!(bucket.deletion().await.unwrap(), deletion);
                let request = requests.recv().unwrap();
                assert!(request.starts_with("GET /shares/?versioning= "), "{request}");
                assert!(request.contains("authorization: AWS4-HMAC-SHA256 Credential=key/"), "{request}");
            }
        }
    }

    #[test]
    fn a_rented_machine_is_not_the_s3_of_aws() {
        let is_of = |host| is_of_aws(&format!("https://{host}.amazonaws.com/shares").parse().unwrap());
        assert!(
            ["s3", "b.s3.eu-west-2", "s3.dualstack.eu-west-2", "b.vpce-1.s3.eu-west-2.vpce"]
                .into_iter()
                .all(is_of)
        );
        assert!(!["ec2-1-2-3-4.compute-1", "s3-17.eu-west-2.elb", "s3.example.org/"].into_iter().any(is_of));
    }
}
