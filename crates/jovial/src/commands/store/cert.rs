//! `jovial cert`.

use std::path::PathBuf;
use std::time::Duration;

use clap::Subcommand;
use jovial_cluster::CertificateAuthority;
use jovial_net::Role;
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
        /// operator, store, relay, session, worker, controller:CLUSTER or tenant:TENANT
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
}

fn parse_role(text: &str) -> Result<Role, String> {
    text.parse().map_err(|error: jovial_types::Error| error.message)
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        let (directory, subject) = match self {
            Self::CreateCa { ca_dir, valid_for } => {
                CertificateAuthority::create(&ca_dir, valid_for)?;
                (ca_dir, "a certificate authority".into())
            }
            Self::Issue { name, role, ca_dir, output_dir, hosts, valid_for } => {
                CertificateAuthority::open(&ca_dir)?.issue(
                    &name,
                    &role,
                    &hosts,
                    valid_for,
                    &output_dir,
                )?;
                (output_dir, format!("a credential of role {role}"))
            }
        };
        let text = format!("Wrote {subject} to {}.", directory.display());
        Ok(options.output().print(&json!({"directory": directory.to_string_lossy()}), text)?)
    }
}
