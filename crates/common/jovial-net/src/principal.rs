//! Reads the identity that a certificate proves.

use jovial_proto::Principal;
use jovial_types::{Error, ErrorKind, Result};
use x509_parser::prelude::{FromDer, X509Certificate};

/// Reads the subject of a DER certificate that TLS has verified.
pub fn read_principal(der: &[u8]) -> Result<Principal> {
    let deny = |reason: String| Error::new(ErrorKind::Denied, format!("certificate {reason}"));
    let (_, certificate) =
        X509Certificate::from_der(der).map_err(|error| deny(format!("is malformed: {error}")))?;
    let subject = certificate.subject();
    let name = subject.iter_common_name().next().and_then(|name| name.as_str().ok());
    let role = subject.iter_organizational_unit().next().and_then(|role| role.as_str().ok());
    let (Some(name), Some(role)) = (name, role) else {
        return Err(deny(format!("needs a name (CN) and a role (OU): subject={subject}")));
    };
    let role = role.parse().map_err(|error: Error| deny(format!("has an {}", error.message)))?;
    Ok(Principal { name: name.into(), role })
}
