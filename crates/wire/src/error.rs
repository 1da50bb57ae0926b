use std::io;

use crate::{Party, Peer};

/// Begins the reason for a refusal that may pass.
pub(crate) const FOR_NOW: &str = "for now, ";

/// Why a message did not get through.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    /// The connection failed. Trying again may help.
    #[error("{0}")]
    Io(io::Error),
    /// The other end went away. Trying again may help.
    #[error("the connection was closed")]
    Closed,
    /// The other end did not answer. Trying again may help.
    #[error("no answer in time")]
    Timeout,
    /// One end will not talk to the other: a wrong certificate, role or version.
    #[error("refused: {0}")]
    Refused(String),
    /// The other end has another engine. Trying again may help.
    #[error("refused: {0}")]
    RefusedForNow(String),
    /// The other end has a key that is revoked. Trying again may reach its successor.
    #[error("the key of {0} is revoked")]
    Revoked(Peer),
    /// The other end sent something that is not a message.
    #[error("malformed message: {0}")]
    Malformed(String),
    /// A key, certificate or profile of our own cannot be used.
    #[error("bad credentials: {0}")]
    Credentials(String),
}

impl WireError {
    /// Whether the same call may succeed later with nothing changed at this end.
    pub fn is_transient(&self) -> bool {
        !matches!(self, Self::Refused(_) | Self::Credentials(_))
    }

    /// The same error, for a connection that waited for `party` to say which keys are revoked.
    pub(crate) fn of_witness(self, party: Party) -> Self {
        match self {
            Self::Refused(why) => Self::Refused(format!("by party {party}: {why}")),
            Self::Credentials(_) => self,
            _ => Self::Io(io::Error::other(format!(
                "party {party} does not say which keys are revoked: {self}"
            ))),
        }
    }

    pub(crate) fn refusal(reason: String) -> Self {
        if reason.starts_with(FOR_NOW) { Self::RefusedForNow(reason) } else { Self::Refused(reason) }
    }

    /// Of either end. It passes when the disk is repaired.
    pub(crate) fn revocations_unreadable() -> Self {
        Self::Io(io::Error::other("a node cannot read its list of revoked keys"))
    }

    pub(crate) fn credentials(cause: impl ToString) -> Self {
        Self::Credentials(cause.to_string())
    }
}

impl From<io::Error> for WireError {
    fn from(error: io::Error) -> Self {
        use rustls::AlertDescription::{
            AccessDenied, BadCertificateStatusResponse, BadRecordMac, CertificateExpired, CertificateRevoked,
            DecodeError, RecordOverflow, UnexpectedMessage,
        };
        use rustls::Error::{AlertReceived, InvalidCertificate};
        match error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>()) {
            Some(AlertReceived(CertificateExpired)) => {
                Self::Refused("our certificate has expired; renew it".into())
            }
            Some(AlertReceived(AccessDenied)) => Self::Refused(
                "our certificate is for another party, or for a hospital that is not in the network file that the \
                 node runs with"
                    .into(),
            ),
            Some(AlertReceived(CertificateRevoked)) => Self::Refused("our key has been revoked".into()),
            Some(AlertReceived(BadCertificateStatusResponse)) => Self::revocations_unreadable(),
            // A record was damaged on its way, which says nothing of either end.
            Some(AlertReceived(BadRecordMac | DecodeError | RecordOverflow | UnexpectedMessage)) => Self::Io(error),
            Some(tls @ (AlertReceived(_) | InvalidCertificate(_))) => Self::Refused(tls.to_string()),
            _ if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

impl From<postcard::Error> for WireError {
    fn from(error: postcard::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<tokio::time::error::Elapsed> for WireError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::Timeout
    }
}

#[cfg(test)]
mod tests {
    use rustls::AlertDescription::{BadRecordMac, RecordOverflow, UnknownCA};

    use super::*;

    /// See journal/bugs/B5305.
    #[test]
    fn a_damaged_record_is_tried_again_and_a_wrong_certificate_is_not() {
        let after = |alert| WireError::from(io::Error::other(rustls::Error::AlertReceived(alert)));
        assert_eq!(
            [BadRecordMac, RecordOverflow, UnknownCA].map(|it| after(it).is_transient()),
            [true, true, false]
        );
    }
}
