//! `jovial cert`.

use std::path::PathBuf;
use std::time::Duration;

use clap::Subcommand;
use jovial_cluster::{CertificateAuthority, SerialNumber};
use jovial_net::{Role, Security};
use serde_json::json;

use crate::options::GlobalOptions;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Create ca.crt and ca.key. Keep ca.key off the cluster's machines
    CreateCa {
        #[arg(long, value_name = "DIR")]
        ca_dir: PathBuf,
        #[arg(long, value_name = "DURATION", default_value = "10y", value_parser = humantime::parse_duration)]
        valid_for: Duration,
    },
    /// Write a directory for --tls-dir. A running process reloads a replaced one
    Issue {
        /// Who holds the credential, as logs and leases show it
        name: String,
        /// operator, monitor, store, relay, session, worker, worker:CLUSTER, controller:CLUSTER,
        /// reader, reader:TENANT or tenant:TENANT
        #[arg(long, value_parser = parse_role)]
        role: Role,
        #[arg(long, value_name = "DIR")]
        ca_dir: PathBuf,
        /// The directory to write ca.crt, tls.crt and tls.key to
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
        /// A DNS name or IP address at which HTTP and gRPC callers reach the process (repeatable)
        #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
        hosts: Vec<String>,
        #[arg(long, value_name = "DURATION", default_value = "1y", value_parser = humantime::parse_duration)]
        valid_for: Duration,
    },
    /// Add a credential to ca.crl. A process enforces the ca.crl in its --tls-dir within a second
    Revoke {
        /// The credential's directory, or its tls.crt
        #[arg(required_unless_present = "serial", conflicts_with = "serial")]
        credential: Option<PathBuf>,
        /// Instead, the serial number that `cert issue` printed
        #[arg(long, value_name = "HEX")]
        serial: Option<SerialNumber>,
        #[arg(long, value_name = "DIR")]
        ca_dir: PathBuf,
        /// A credential's directory to copy ca.crl to (repeatable)
        #[arg(long = "output-dir", value_name = "DIR")]
        output_dirs: Vec<PathBuf>,
    },
}

fn parse_role(text: &str) -> Result<Role, String> {
    text.parse().map_err(|error: jovial_types::Error| error.message)
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        let (directory, serial, text) = match self {
            Self::CreateCa { ca_dir, valid_for } => {
                CertificateAuthority::create(&ca_dir, valid_for)?;
                let text = format!("Wrote a certificate authority to {}.", ca_dir.display());
                (ca_dir, None, text)
            }
            Self::Issue { name, role, ca_dir, output_dir, hosts, valid_for } => {
                let authority = CertificateAuthority::open(&ca_dir)?;
                authority.issue(&name, &role, &hosts, valid_for, &output_dir)?;
                let serial = authority.read_serial_number(&output_dir)?;
                let text = format!(
                    "Wrote a credential of role {role} to {}. Its serial number is {serial}.",
                    output_dir.display()
                );
                (output_dir, Some(serial), text)
            }
            Self::Revoke { credential, serial, ca_dir, output_dirs } => {
                let authority = CertificateAuthority::open(&ca_dir)?;
                let serial = match credential {
                    Some(path) => authority.read_serial_number(&path)?,
                    None => serial.expect("the parser requires a credential or a serial number"),
                };
                for directory in &output_dirs {
                    let is_credential = directory.join(Security::CERTIFICATE_FILE).exists();
                    anyhow::ensure!(is_credential, "{} has no tls.crt", directory.display());
                }
                authority.revoke_certificate(&serial)?;
                output_dirs.iter().try_for_each(|it| authority.copy_revocations(it))?;
                let text = format!(
                    "Added serial number {serial} to {}. It takes effect in each process whose \
                     --tls-dir has a copy of that file.",
                    ca_dir.join(Security::REVOCATION_FILE).display()
                );
                (ca_dir, Some(serial), text)
            }
        };
        let mut record = json!({"directory": directory.to_string_lossy()});
        if let Some(serial) = serial {
            record["serial"] = serial.to_string().into();
        }
        Ok(options.output().print(&record, text)?)
    }
}
