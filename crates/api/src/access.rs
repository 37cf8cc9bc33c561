//! What a client needs to reach a secured cluster.

use std::fmt;
use std::sync::Arc;

/// The default is for a cluster without TLS. No credential can be sent to such a one.
#[derive(Clone, Default)]
pub struct Access(Option<Arc<Secured>>);

struct Secured {
    authority_pem: Vec<u8>,
    authorization: Option<String>,
}

impl Access {
    /// Trust the nodes that this authority vouches for, and show them this credential, unless it is empty.
    pub fn secured(authority_pem: impl Into<Vec<u8>>, credential: &str) -> Self {
        let authorization = Some(credential.trim()).filter(|text| !text.is_empty());
        let authorization = authorization.map(|credential| format!("Bearer {credential}"));
        Self(Some(Arc::new(Secured { authority_pem: authority_pem.into(), authorization })))
    }

    pub fn authority_pem(&self) -> Option<&[u8]> {
        Some(&self.0.as_ref()?.authority_pem)
    }

    /// The value of the `authorization` header.
    pub fn authorization(&self) -> Option<&str> {
        self.0.as_ref()?.authorization.as_deref()
    }

    /// The URL of a `host:port`, with no slash at its end.
    pub fn url(&self, address: &str) -> String {
        format!("{}://{address}", if self.0.is_some() { "https" } else { "http" })
    }
}

/// Leaves the credential out.
impl fmt::Debug for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.0.is_some() { "Access(secured)" } else { "Access(open)" })
    }
}
