//! An open connection ends when any certificate of the other side's chain expires, and a
//! running process takes only the replacements that are valid.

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

type Authority = CertifiedIssuer<'static, KeyPair>;

fn create_root(name: &str, validity: Duration) -> Authority {
    let parameters = build_parameters(name, validity, true);
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}

fn write_file(security: &Security, name: &str, contents: String) {
    std::fs::write(security.directory().unwrap().join(name), contents).unwrap();
}

fn write_identity(security: &Security, root: &Authority, parameters: &CertificateParams) {
    let key = KeyPair::generate().unwrap();
    write_file(security, Security::KEY_FILE, key.serialize_pem());
    write_file(
        security,
        Security::CERTIFICATE_FILE,
        parameters.signed_by(&key, root).unwrap().pem(),
    );
}

fn encode_list(root: &Authority, serials: &[u64]) -> String {
    let now = SystemTime::now();
    let revoke = |serial: &u64| rcgen::RevokedCertParams {
        serial_number: (*serial).into(),
        revocation_time: now.into(),
        reason_code: None,
        invalidity_date: None,
    };
    let parameters = rcgen::CertificateRevocationListParams {
        this_update: now.into(),
        next_update: (now + LONG_VALIDITY).into(),
        crl_number: (serials.len() as u64).into(),
        issuing_distribution_point: None,
        revoked_certs: serials.iter().map(revoke).collect(),
        key_identifier_method: rcgen::KeyIdMethod::Sha256,
    };
    parameters.signed_by(root).unwrap().pem().unwrap()
}

/// Returns the client's end and the server's.
async fn connect_pair(
    client: &Security,
    server: &Security,
) -> jovial_types::Result<[jovial_net::Connection; 2]> {
    let listener = server.listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let hello = Hello { purpose: Purpose::Client, cluster_id: None };
    let accept = async {
        let incoming = jovial_net::accept(listener.accept().await.unwrap().0, server);
        incoming.await?.welcome(Welcome::default()).await
    };
    let ((client, _), server) =
        tokio::try_join!(jovial_net::connect(&address, client, &hello), accept)?;
    Ok([client, server])
}

#[tokio::test]
async fn keep_valid_certificate_and_apply_revocations_beside_bad_replacement() {
    let root = create_root("root", LONG_VALIDITY);
    let [(client, _client_directory), (server, server_directory)] =
        [(); 2].map(|()| issue_credential(&root, [LONG_VALIDITY; 2]));
    let mut parameters = build_parameters("holder", LONG_VALIDITY, false);
    parameters.serial_number = Some(7.into());
    write_identity(&client, &root, &parameters);
    parameters.not_after = (SystemTime::now() - LONG_VALIDITY).into();
    write_identity(&server, &root, &parameters);
    assert!(connect_pair(&client, &server).await.is_ok());
    std::fs::remove_file(server_directory.path().join(Security::KEY_FILE)).unwrap();
    write_file(&server, Security::REVOCATION_FILE, encode_list(&root, &[1]));
    assert!(connect_pair(&client, &server).await.is_ok());
    let lists = encode_list(&root, &[1]) + &encode_list(&root, &[1, 7]);
    write_file(&server, Security::REVOCATION_FILE, lists);
    assert!(connect_pair(&client, &server).await.is_err());
}

#[tokio::test]
async fn refuse_chain_of_expired_authority_and_accept_that_of_its_successor() {
    let mut parameters = build_parameters("root", LONG_VALIDITY, true);
    parameters.not_after = (SystemTime::now() - LONG_VALIDITY).into();
    let root = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let successor = create_root("successor", LONG_VALIDITY);
    let [(old, _old_directory), (new, _new_directory)] =
        [&root, &successor].map(|issuer| issue_credential(issuer, [LONG_VALIDITY; 2]));
    assert!(connect_pair(&old, &old).await.is_err());
    for security in [&old, &new] {
        write_file(security, Security::AUTHORITY_FILE, root.pem() + &successor.pem());
    }
    assert!(connect_pair(&new, &new).await.is_ok());
    assert!(connect_pair(&old, &new).await.is_err());
    assert!(connect_pair(&new, &old).await.is_err());
}

#[tokio::test]
async fn end_idle_connection_at_expiry_of_authority() {
    let mut validity = SHORT_VALIDITY;
    let (_credential, endpoints) = loop {
        let credential = issue_credential(&create_root("root", validity), [LONG_VALIDITY; 2]);
        match connect_pair(&credential.0, &credential.0).await {
            Ok(endpoints) => break (credential, endpoints),
            Err(error) => {
                assert_eq!(credential.0.get_remaining_validity(), Some(Duration::ZERO), "{error}")
            }
        }
        validity *= 2;
    };
    let [(mut reader, _sender), _server] = endpoints.map(|it| it.split(usize::MAX));
    tokio::time::timeout(validity + TIMEOUT, reader.receive::<u8>()).await.unwrap().unwrap_err();
}

#[test]
fn report_expiry_of_issuing_authority_beside_its_successor() {
    let (root, successor) = (create_root("root", TIMEOUT), create_root("successor", LONG_VALIDITY));
    let (security, _directory) = issue_credential(&root, [LONG_VALIDITY; 2]);
    write_file(&security, Security::AUTHORITY_FILE, root.pem() + &successor.pem());
    assert!(security.get_remaining_validity().unwrap() <= TIMEOUT);
}

#[tokio::test]
async fn end_own_connections_only_when_name_changes() {
    let root = create_root("root", LONG_VALIDITY);
    let [(client, _client_directory), (server, _server_directory)] =
        [(); 2].map(|()| issue_credential(&root, [LONG_VALIDITY; 2]));
    let endpoints = connect_pair(&client, &server).await.unwrap();
    let [(mut reader, _sender), (_reader, sender)] = endpoints.map(|it| it.split(usize::MAX));
    let change = client.watch_principal();
    write_identity(&client, &root, &build_parameters("holder", LONG_VALIDITY, false));
    assert_eq!(&*client.get_principal().name, "holder");
    sender.send(&1u8).unwrap();
    assert_eq!(reader.receive::<u8>().await.unwrap(), 1);
    assert!(!change.is_cancelled());
    write_identity(&client, &root, &build_parameters("renamed", LONG_VALIDITY, false));
    tokio::time::timeout(TIMEOUT, reader.receive::<u8>()).await.unwrap().unwrap_err();
    assert!(change.is_cancelled());
}

#[tokio::test]
async fn read_every_section_of_concatenated_pem_files() {
    let [root, other] = ["root", "other"].map(|name| create_root(name, LONG_VALIDITY));
    for separator in ["", "\u{feff}", "\r\n\u{feff}"] {
        let [(client, _client_directory), (server, _server_directory)] =
            [(); 2].map(|()| issue_credential(&root, [LONG_VALIDITY; 2]));
        let write_sections = |name, first: String, second: String| {
            write_file(&server, name, format!("\u{feff}{}{separator}{second}", first.trim_end()));
        };
        let mut parameters = build_parameters("holder", LONG_VALIDITY, false);
        parameters.serial_number = Some(7.into());
        write_file(&client, Security::AUTHORITY_FILE, root.pem() + &other.pem());
        write_identity(&client, &other, &parameters);
        write_sections(Security::AUTHORITY_FILE, root.pem(), other.pem());
        assert!(connect_pair(&client, &server).await.is_ok(), "separator={separator:?}");
        write_sections(
            Security::REVOCATION_FILE,
            encode_list(&root, &[1]),
            encode_list(&other, &[7]),
        );
        assert!(connect_pair(&client, &server).await.is_err(), "separator={separator:?}");
    }
}

#[test]
fn refuse_revocation_file_with_unparsed_list() {
    let root = create_root("root", LONG_VALIDITY);
    let (security, directory) = issue_credential(&root, [LONG_VALIDITY; 2]);
    let lists = format!("{} {}", encode_list(&root, &[1]), encode_list(&root, &[1, 7]));
    write_file(&security, Security::REVOCATION_FILE, lists);
    let error = Security::from_directory(directory.path()).map(drop).unwrap_err();
    assert!(error.message.contains("list_count=2, parsed_count=1"), "{error}");
    let utf16_list =
        String::from_iter(encode_list(&root, &[1, 7]).chars().flat_map(|it| [it, '\0']));
    write_file(&security, Security::REVOCATION_FILE, encode_list(&root, &[1]) + &utf16_list);
    let error = Security::from_directory(directory.path()).map(drop).unwrap_err();
    assert!(error.message.contains("DER or UTF-16"), "{error}");
}
