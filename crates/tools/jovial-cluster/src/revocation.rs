//! The revocation list of a certificate authority.
//!
//! `ca.crl` has one PEM list for each authority of the bundle that has revoked a certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::File;
use std::path::Path;
use std::str::FromStr;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use jovial_net::Security;
use rcgen::{
    CertificateParams, CertificateRevocationListParams, DistinguishedName, DnType, Issuer,
    KeyIdMethod, RevokedCertParams,
};
use x509_parser::num_bigint::BigUint;
use x509_parser::pem::{Pem, parse_x509_pem};
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use crate::CertificateAuthority;
use crate::credentials::{BACKDATING, MAX_VALIDITY, create_private_directory, write_private_file};

const LIST_END: &str = "-----END X509 CRL-----";
/// The limit of RFC 5280.
const MAX_SERIAL_BITS: u64 = 160;

/// Identifies a certificate among those of its authority. Its text is hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SerialNumber(BigUint);

impl FromStr for SerialNumber {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = BigUint::parse_bytes(text.trim().replace(':', "").as_bytes(), 16);
        let number = number.filter(|number| number.bits() <= MAX_SERIAL_BITS);
        number.map(Self).ok_or_else(|| format!("expected up to 40 hexadecimal digits: {text:?}"))
    }
}

impl fmt::Display for SerialNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.0)
    }
}

impl CertificateAuthority {
    /// Returns the serial number of the certificate at `path`, which is a PEM file or the
    /// directory of a credential. Fails unless this authority issued it.
    pub fn read_serial_number(&self, path: &Path) -> Result<SerialNumber> {
        let path = if path.is_dir() { &path.join(Security::CERTIFICATE_FILE) } else { path };
        let read = || {
            let (pem, own_pem) =
                (parse_pem(&std::fs::read_to_string(path)?)?, self.parse_own_pem()?);
            let (certificate, authority) = (pem.parse_x509()?, own_pem.parse_x509()?);
            ensure!(!certificate.is_ca(), "it is an authority's certificate");
            let (issuer, expected) = (certificate.issuer(), authority.subject());
            ensure!(issuer == expected, "another authority issued it: {issuer}, not {expected}");
            Ok(SerialNumber(certificate.serial.clone()))
        };
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Adds `serial_number` to the authority's list in `ca.crl`, unless it is there.
    pub fn revoke_certificate(&self, serial_number: &SerialNumber) -> Result<()> {
        // Two concurrent revocations would otherwise lose one.
        let directory_lock = File::open(&self.directory)?;
        directory_lock.lock()?;
        let own_pem = self.parse_own_pem()?;
        let authority = own_pem.parse_x509()?;
        let mut lists = RevocationLists::default();
        lists.merge_file(&self.directory)?;
        let own_list = lists.0.remove(authority.subject().as_raw());
        let mut revoked = own_list.map(|list| list.entries).unwrap_or_default();
        revoked.entry(serial_number.0.clone()).or_insert_with(SystemTime::now);
        let parameters = CertificateRevocationListParams {
            this_update: (SystemTime::now() - BACKDATING).into(),
            next_update: (SystemTime::now() + MAX_VALIDITY).into(),
            crl_number: (revoked.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: Vec::from_iter(revoked.into_iter().map(|(serial, revocation_time)| {
                RevokedCertParams {
                    serial_number: serial.to_bytes_be().into(),
                    revocation_time: revocation_time.into(),
                    reason_code: None,
                    invalidity_date: None,
                }
            })),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let contents = lists.encode_pem() + &self.sign_list(&parameters, &authority)?;
        write_private_file(&self.directory, Security::REVOCATION_FILE, &contents)
    }

    /// Adds the lists of `ca.crl`, if the authority has one, to the credential in
    /// `output_directory`. That keeps every revocation that it has, also of other authorities.
    pub fn copy_revocations(&self, output_directory: &Path) -> Result<()> {
        if !self.directory.join(Security::REVOCATION_FILE).try_exists()? {
            return Ok(());
        }
        // A concurrent command would otherwise replace the file with an older merge.
        create_private_directory(output_directory)?;
        let directory_lock = File::open(output_directory)?;
        directory_lock.lock()?;
        let mut lists = RevocationLists::default();
        lists.merge_file(output_directory)?;
        lists.merge_file(&self.directory)?;
        write_private_file(output_directory, Security::REVOCATION_FILE, &lists.encode_pem())
    }

    /// Authorities of release 0.3.0 and earlier lack the key usage for lists. `rcgen` requires it,
    /// and verifiers do not require it of a trust anchor.
    fn sign_list(
        &self,
        parameters: &CertificateRevocationListParams,
        authority: &X509Certificate<'_>,
    ) -> Result<String> {
        let list = match parameters.signed_by(&self.issuer) {
            Err(rcgen::Error::IssuerNotCrlSigner) => {
                let mut issuer = CertificateParams::default();
                issuer.distinguished_name = DistinguishedName::new();
                for name in authority.subject().iter_common_name() {
                    issuer.distinguished_name.push(DnType::CommonName, name.as_str()?);
                }
                parameters.signed_by(&Issuer::new(issuer, self.issuer.key()))
            }
            result => result,
        }?;
        let (_, parsed) = CertificateRevocationList::from_der(list.der())?;
        ensure!(
            parsed.issuer().as_raw() == authority.subject().as_raw(),
            "the authority cannot sign revocation lists: subject={}",
            authority.subject()
        );
        Ok(list.pem()?)
    }

    fn parse_own_pem(&self) -> Result<Pem> {
        parse_pem(&self.bundle_pem)
    }
}

/// The most complete list of each authority, by its encoded subject.
#[derive(Default)]
struct RevocationLists(BTreeMap<Vec<u8>, RevocationList>);

struct RevocationList {
    pem: String,
    /// The time of revocation of each serial number.
    entries: BTreeMap<BigUint, SystemTime>,
}

impl RevocationLists {
    /// Adds the lists of the `ca.crl` in `directory`, if there is one.
    fn merge_file(&mut self, directory: &Path) -> Result<()> {
        let path = directory.join(Security::REVOCATION_FILE);
        let contents = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut texts = contents.split_inclusive(LIST_END).filter(|text| !text.trim().is_empty());
        let merge = texts.try_for_each(|text| self.merge_list(text.trim()));
        merge.with_context(|| format!("cannot use {}", path.display()))
    }

    fn merge_list(&mut self, text: &str) -> Result<()> {
        let pem = parse_pem(text)?;
        let (_, list) = CertificateRevocationList::from_der(&pem.contents)?;
        let entries = list.iter_revoked_certificates();
        let entries: BTreeMap<_, _> = entries
            .map(|entry| (entry.serial().clone(), entry.revocation_date.to_datetime().into()))
            .collect();
        if let Some(known) = self.0.get(list.issuer().as_raw()) {
            let [known, new] = [&known.entries, &entries].map(|it| BTreeSet::from_iter(it.keys()));
            if let Some(serial) = known.difference(&new).next() {
                ensure!(
                    new.is_subset(&known),
                    "its list of {} lacks a revocation that another list of that authority has: \
                     revoke it again with --serial {serial:x}",
                    list.issuer()
                );
                return Ok(());
            }
        }
        self.0.insert(list.issuer().as_raw().into(), RevocationList { pem: text.into(), entries });
        Ok(())
    }

    fn encode_pem(&self) -> String {
        self.0.values().flat_map(|list| [&list.pem, "\n"]).collect()
    }
}

fn parse_pem(text: &str) -> Result<Pem> {
    Ok(parse_x509_pem(text.trim_start_matches('\u{feff}').as_bytes())?.1)
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{MetadataExt, PermissionsExt};
    use std::time::Duration;

    use jovial_net::{Hello, Purpose, Role, Welcome};
    use jovial_types::ErrorKind;
    use rcgen::{BasicConstraints, IsCa, KeyPair, KeyUsagePurpose};

    use super::*;

    /// Creates an authority as release 0.3.0 did, without the key usage for revocation lists.
    fn create_earlier_authority(directory: &Path) -> CertificateAuthority {
        let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        write_private_file(directory, "ca.key", &key.serialize_pem()).unwrap();
        write_private_file(directory, "ca.crt", &parameters.self_signed(&key).unwrap().pem())
            .unwrap();
        CertificateAuthority::open(directory).unwrap()
    }

    fn count_revocations(directory: &Path) -> usize {
        let mut lists = RevocationLists::default();
        lists.merge_file(directory).unwrap();
        lists.0.values().map(|list| list.entries.len()).sum()
    }

    #[test]
    fn keep_revocations_of_other_authority_and_of_newer_list() {
        let (root, validity) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
        let [old, new] = ["old", "new"]
            .map(|name| CertificateAuthority::create(&root.path().join(name), validity).unwrap());
        let node = root.path().join("node");
        let revoke = |authority: &CertificateAuthority, serial: &str| {
            authority.revoke_certificate(&serial.parse().unwrap()).unwrap();
            authority.copy_revocations(&node)
        };
        revoke(&old, "1").unwrap();
        revoke(&new, "1").unwrap();
        revoke(&old, "2").unwrap();
        new.issue("node", &Role::Store, &[], validity, &node).unwrap();
        assert_eq!(count_revocations(&node), 3);

        // The authority's directory is restored from a copy that has no list.
        std::fs::remove_file(old.directory.join(Security::REVOCATION_FILE)).unwrap();
        revoke(&old, "1").unwrap();
        assert!(format!("{:#}", revoke(&old, "3").unwrap_err()).contains("--serial 2"));
        assert_eq!(count_revocations(&node), 3);
        revoke(&old, "2").unwrap();
        assert_eq!(count_revocations(&node), 4);
    }

    #[test]
    fn give_list_access_rights_of_credential() {
        let (root, validity) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
        let authority = CertificateAuthority::create(&root.path().join("ca"), validity).unwrap();
        let node = root.path().join("node");
        authority.issue("node", &Role::Store, &[], validity, &node).unwrap();
        let bundle = node.join(Security::AUTHORITY_FILE);
        std::fs::set_permissions(&bundle, Permissions::from_mode(0o640)).unwrap();
        // Only root can give a file away. For another user, the mode alone differs.
        let _ = std::os::unix::fs::chown(&bundle, Some(12345), Some(12345));
        let get_rights =
            |path: &Path| path.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
        let expected = get_rights(&bundle);
        authority.revoke_certificate(&"1".parse().unwrap()).unwrap();
        authority.issue("node", &Role::Store, &[], validity, &node).unwrap();
        assert_eq!(get_rights(&bundle), expected);
        assert_eq!(get_rights(&node.join(Security::REVOCATION_FILE)), expected);
        assert_eq!(get_rights(&node.join(Security::KEY_FILE)).2 & 0o777, 0o600);
    }

    #[tokio::test]
    async fn accumulate_revocations_of_earlier_authority() {
        let root = tempfile::tempdir().unwrap();
        let authority = create_earlier_authority(&root.path().join("ca"));
        let [node, first, second, valid] = ["node", "first", "second", "valid"].map(|name| {
            let (directory, validity) = (root.path().join(name), Duration::from_secs(3600));
            authority.issue(name, &Role::Store, &[], validity, &directory).unwrap();
            directory
        });
        for directory in [&first, &second, &first] {
            authority
                .revoke_certificate(&authority.read_serial_number(directory).unwrap())
                .unwrap();
        }
        authority.copy_revocations(&node).unwrap();
        let node = Security::from_directory(&node).unwrap();
        let listener = node.listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let hello = Hello { purpose: Purpose::Client, cluster_id: None };
        let denied = Some(ErrorKind::Denied);
        for (directory, expected) in [(first, denied), (second, denied), (valid, None)] {
            let client = Security::from_directory(&directory).unwrap();
            let accept = async {
                let incoming =
                    jovial_net::accept(listener.accept().await.unwrap().0, &node).await?;
                incoming.welcome(Welcome::default()).await
            };
            let (_, result) = tokio::join!(jovial_net::connect(&address, &client, &hello), accept);
            assert_eq!(result.err().map(|error| error.kind), expected, "{directory:?}");
        }
    }
}
