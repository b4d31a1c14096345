//! A certificate authority, and the credentials that it issues.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use jovial_net::{Role, Security};
use jovial_types::{Error, ErrorKind};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};

const AUTHORITY_KEY_FILE: &str = "ca.key";
/// Certificates are valid from this long ago, so that a slow clock accepts them.
pub(crate) const BACKDATING: Duration = Duration::from_secs(24 * 3600);
pub(crate) const MAX_VALIDITY: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// A directory with `ca.crt` and `ca.key`. If `ca.crt` is a bundle, its first certificate signs.
pub struct CertificateAuthority {
    pub(crate) directory: PathBuf,
    pub(crate) issuer: Issuer<'static, KeyPair>,
    pub(crate) bundle_pem: String,
}

impl CertificateAuthority {
    /// Creates an authority in `directory`. Refuses to replace one.
    pub fn create(directory: &Path, validity: Duration) -> Result<Self> {
        if let Some(name) = [AUTHORITY_KEY_FILE, Security::AUTHORITY_FILE]
            .into_iter()
            .find(|name| directory.join(name).exists())
        {
            let message = format!("{} exists", directory.join(name).display());
            return Err(Error::new(ErrorKind::AlreadyExists, message).into());
        }
        // Authorities in one bundle need distinct subjects.
        let name = format!("Jovial CA {:08x}", rand::random::<u32>());
        let mut parameters = build_parameters(&name, Vec::new(), validity)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = generate_key()?;
        let certificate = parameters.self_signed(&key)?;
        write_private_file(directory, AUTHORITY_KEY_FILE, &key.serialize_pem())?;
        write_private_file(directory, Security::AUTHORITY_FILE, &certificate.pem())?;
        Self::open(directory)
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let read = |name| {
            let path = directory.join(name);
            std::fs::read_to_string(&path)
                .with_context(|| format!("cannot read {}", path.display()))
        };
        let (bundle_pem, key_pem) = (read(Security::AUTHORITY_FILE)?, read(AUTHORITY_KEY_FILE)?);
        let issuer = KeyPair::from_pem(&key_pem)
            .and_then(|key| Issuer::from_ca_cert_pem(&bundle_pem, key))
            .with_context(|| format!("invalid authority in {}", directory.display()))?;
        Ok(Self { directory: directory.into(), issuer, bundle_pem })
    }

    /// Writes `ca.crt`, `tls.crt` and `tls.key` to `output_directory`, replacing earlier ones, and
    /// adds any revocation lists to its `ca.crl`.
    /// `hosts` are the DNS names and IP addresses at which HTTP and gRPC callers reach the holder.
    pub fn issue(
        &self,
        name: &str,
        role: &Role,
        hosts: &[String],
        validity: Duration,
        output_directory: &Path,
    ) -> Result<()> {
        ensure!(!name.trim().is_empty(), "the name of a credential must not be empty");
        let role_dns_names: &[&str] = match role {
            Role::Store => &[Security::STORE_DNS_NAME],
            Role::Relay => &[Security::RELAY_DNS_NAME, Security::MONITORING_DNS_NAME],
            Role::Session | Role::Controller { .. } | Role::Worker | Role::ClusterWorker { .. } => {
                &[Security::MONITORING_DNS_NAME]
            }
            Role::Local
            | Role::Operator
            | Role::Monitor
            | Role::Reader { .. }
            | Role::Tenant { .. } => &[],
        };
        let is_server = !role_dns_names.is_empty();
        ensure!(is_server || hosts.is_empty(), "role {role} is no server, so it takes no hosts");
        let hosts: Vec<_> = hosts.iter().map(|host| host.trim().to_owned()).collect();
        ensure!(!hosts.contains(&String::new()), "a host must not be empty: hosts={hosts:?}");
        let hosts =
            hosts.into_iter().chain(role_dns_names.iter().map(ToString::to_string)).collect();
        let mut parameters = build_parameters(name, hosts, validity)?;
        parameters.distinguished_name.push(DnType::OrganizationalUnitName, role.to_string());
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        parameters
            .extended_key_usages
            .extend(is_server.then_some(ExtendedKeyUsagePurpose::ServerAuth));
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        self.copy_revocations(output_directory)?;
        write_private_file(output_directory, Security::AUTHORITY_FILE, &self.bundle_pem)?;
        write_private_file(output_directory, Security::KEY_FILE, &key.serialize_pem())?;
        write_private_file(output_directory, Security::CERTIFICATE_FILE, &certificate.pem())
    }
}

/// `rcgen` defaults to P-384, whose signatures `ring` verifies many times more slowly than P-256's.
/// A node verifies two in each handshake, and thousands of clients connect at once.
fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

fn build_parameters(
    name: &str,
    hosts: Vec<String>,
    validity: Duration,
) -> Result<CertificateParams> {
    ensure!(!validity.is_zero(), "validity must be above 0");
    ensure!(validity <= MAX_VALIDITY, "validity is over 100 years: validity={validity:?}");
    let mut parameters = CertificateParams::new(hosts).context("invalid host name")?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.not_before = (SystemTime::now() - BACKDATING).into();
    parameters.not_after = (SystemTime::now() + validity).into();
    Ok(parameters)
}

pub(crate) fn create_private_directory(directory: &Path) -> std::io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)
}

/// Replaces the file atomically. The process that uses it may run as another user, so it keeps its
/// owner and its mode, and a first `ca.crl` gets those of `ca.crt`. Only its owner can read any
/// other new file.
pub(crate) fn write_private_file(directory: &Path, name: &str, contents: &str) -> Result<()> {
    let path = directory.join(name);
    let write = || {
        create_private_directory(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        let mut template = path.metadata();
        if name == Security::REVOCATION_FILE {
            template = template.or_else(|_| directory.join(Security::AUTHORITY_FILE).metadata());
        }
        if let Ok(template) = template {
            fchown(&file, Some(template.uid()), Some(template.gid()))?;
            file.as_file().set_permissions(template.permissions())?;
        }
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
