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
    /// `worker:CLUSTER`: a worker of one compute cluster.
    ClusterWorker { cluster: String },
    /// `tenant:TENANT`: a client of one tenant.
    Tenant { tenant: String },
    /// `reader` or `reader:TENANT`: reads every tenant, or one, and changes nothing.
    Reader { tenant: Option<String> },
    /// `monitor`: sees the state of the cluster and of every collection, but no tenant's rows.
    Monitor,
    /// `relay`: carries the encrypted connections of clients, and may send no request of its own.
    Relay,
}

impl Role {
    /// Returns the only tenant that the role may use, if it is limited to one.
    pub fn get_tenant(&self) -> Option<&str> {
        match self {
            Self::Tenant { tenant } | Self::Reader { tenant: Some(tenant) } => Some(tenant),
            _ => None,
        }
    }

    pub fn is_read_only(&self) -> bool {
        matches!(self, Self::Reader { .. } | Self::Monitor)
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_tenant = |name: &str| !name.is_empty() && !name.contains('/');
        match (text, text.split_once(':')) {
            ("operator", _) => Ok(Self::Operator),
            ("store", _) => Ok(Self::Store),
            ("session", _) => Ok(Self::Session),
            ("relay", _) => Ok(Self::Relay),
            ("worker", _) => Ok(Self::Worker),
            (_, Some(("controller", cluster))) if !cluster.is_empty() => {
                Ok(Self::Controller { cluster: cluster.into() })
            }
            ("reader", _) => Ok(Self::Reader { tenant: None }),
            ("monitor", _) => Ok(Self::Monitor),
            (_, Some(("worker", cluster))) if !cluster.is_empty() => {
                Ok(Self::ClusterWorker { cluster: cluster.into() })
            }
            (_, Some(("reader", tenant))) if is_tenant(tenant) => {
                Ok(Self::Reader { tenant: Some(tenant.into()) })
            }
            (_, Some(("tenant", tenant))) if is_tenant(tenant) => {
                Ok(Self::Tenant { tenant: tenant.into() })
            }
            _ => Err(Error::invalid(format!(
                "unknown role {text:?}: expected operator, monitor, store, relay, session, \
                 worker[:CLUSTER], controller:CLUSTER, reader[:TENANT] or tenant:TENANT"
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
            Self::ClusterWorker { cluster } => write!(formatter, "worker:{cluster}"),
            Self::Reader { tenant: None } => formatter.write_str("reader"),
            Self::Reader { tenant: Some(tenant) } => write!(formatter, "reader:{tenant}"),
            Self::Monitor => formatter.write_str("monitor"),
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
