//! The identity that a credential proves.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use jovial_types::{Error, Result};

/// What a credential may do. It is the organizational unit (OU) of the certificate's subject.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// A plaintext connection on loopback, which may do everything. No certificate has this role.
    Local,
    /// `operator`: every client request.
    Operator,
    /// `store`: a store node.
    Store,
    /// `controller:CLUSTER`: the controller of one compute cluster.
    Controller { cluster: String },
    /// `session`: a front end, which serves every tenant.
    Session,
    /// `worker`: a worker of any compute cluster.
    Worker,
    /// `tenant:TENANT`: a client of one tenant.
    Tenant { tenant: String },
    /// `relay`: carries the encrypted connections of clients, and may send no request of its own.
    Relay,
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match (text, text.split_once(':')) {
            ("operator", _) => Ok(Self::Operator),
            ("store", _) => Ok(Self::Store),
            ("session", _) => Ok(Self::Session),
            ("relay", _) => Ok(Self::Relay),
            ("worker", _) => Ok(Self::Worker),
            (_, Some(("controller", cluster))) if !cluster.is_empty() => {
                Ok(Self::Controller { cluster: cluster.into() })
            }
            (_, Some(("tenant", tenant))) if !tenant.is_empty() && !tenant.contains('/') => {
                Ok(Self::Tenant { tenant: tenant.into() })
            }
            _ => Err(Error::invalid(format!(
                "unknown role {text:?}: expected operator, store, relay, session, worker, \
                 controller:CLUSTER or tenant:TENANT"
            ))),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Local => formatter.write_str("local"),
            Self::Operator => formatter.write_str("operator"),
            Self::Store => formatter.write_str("store"),
            Self::Controller { cluster } => write!(formatter, "controller:{cluster}"),
            Self::Session => formatter.write_str("session"),
            Self::Relay => formatter.write_str("relay"),
            Self::Worker => formatter.write_str("worker"),
            Self::Tenant { tenant } => write!(formatter, "tenant:{tenant}"),
        }
    }
}

/// The other side of a connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Principal {
    /// The common name (CN) of the certificate's subject.
    pub name: Arc<str>,
    pub role: Role,
}

impl Principal {
    /// Returns the principal of every plaintext connection.
    pub fn local() -> Self {
        Self { name: "local".into(), role: Role::Local }
    }
}

/// Formats as `NAME (ROLE)`.
impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({})", self.name, self.role)
    }
}
