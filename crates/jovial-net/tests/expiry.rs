//! An open connection ends when any certificate of the other side's chain expires.

use std::io::ErrorKind;
use std::time::{Duration, SystemTime};

use jovial_net::{Hello, Purpose, Security, Welcome};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;

const SHORT_VALIDITY: Duration = Duration::from_secs(5);
const LONG_VALIDITY: Duration = Duration::from_secs(3600);
const TIMEOUT: Duration = Duration::from_secs(60);

fn build_parameters(name: &str, validity: Duration, is_authority: bool) -> CertificateParams {
    let mut parameters = CertificateParams::new([Security::STORE_DNS_NAME.into()]).unwrap();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.distinguished_name.push(DnType::OrganizationalUnitName, "store");
    parameters.not_after = (SystemTime::now() + validity).into();
    if is_authority {
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    }
    parameters
}

/// `validities` are those of the holder's certificate and of its intermediate authority.
fn issue_credential(
    root: &CertifiedIssuer<'_, KeyPair>,
    validities: [Duration; 2],
) -> (Security, TempDir) {
    let parameters = build_parameters("intermediate", validities[1], true);
    let intermediate =
        CertifiedIssuer::signed_by(parameters, KeyPair::generate().unwrap(), root).unwrap();
    let key = KeyPair::generate().unwrap();
    let certificate =
        build_parameters("holder", validities[0], false).signed_by(&key, &intermediate).unwrap();
    let directory = tempfile::tempdir().unwrap();
    for (name, contents) in [
        (Security::AUTHORITY_FILE, root.pem()),
        (Security::CERTIFICATE_FILE, certificate.pem() + &intermediate.pem()),
        (Security::KEY_FILE, key.serialize_pem()),
    ] {
        std::fs::write(directory.path().join(name), contents).unwrap();
    }
    (Security::from_directory(directory.path()).unwrap(), directory)
}

async fn check_expiry(validities: [Duration; 2], is_client_expiring: bool) {
    let parameters = build_parameters("root", LONG_VALIDITY, true);
    let root = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let mut credentials = [[LONG_VALIDITY; 2], validities].map(|it| issue_credential(&root, it));
    credentials.rotate_left(is_client_expiring.into());
    let [(client_security, _), (server_security, _)] = &credentials;
    let listener = server_security.listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let hello = Hello { purpose: Purpose::Client, cluster_id: None };
    let accept = async {
        let incoming = jovial_net::accept(listener.accept().await.unwrap().0, server_security);
        incoming.await?.welcome(Welcome::default()).await
    };
    let ((client, _), server) =
        tokio::try_join!(jovial_net::connect(&address, client_security, &hello), accept).unwrap();
    let mut endpoints = [client, server].map(|connection| connection.split(usize::MAX));
    endpoints.rotate_left(is_client_expiring.into());
    let [(reader, _), (_, expiring_sender)] = &mut endpoints;
    expiring_sender.send(&1u8).unwrap();
    assert_eq!(reader.receive::<u8>().await.unwrap(), 1);
    let error = tokio::time::timeout(TIMEOUT, reader.receive::<u8>()).await.unwrap().unwrap_err();
    assert_eq!(error.kind(), ErrorKind::PermissionDenied, "{error}");
    assert_eq!(
        credentials[usize::from(!is_client_expiring)].0.get_remaining_validity(),
        Some(Duration::ZERO)
    );
}

#[tokio::test]
async fn end_idle_connection_at_expiry_of_certificate_or_intermediate() {
    let validities = [[SHORT_VALIDITY, LONG_VALIDITY], [LONG_VALIDITY, SHORT_VALIDITY]];
    let checks =
        validities.into_iter().flat_map(|it| [true, false].map(|side| check_expiry(it, side)));
    futures::future::join_all(checks).await;
}
