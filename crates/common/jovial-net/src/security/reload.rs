//! Which of the files on disk a running process uses.
//!
//! The authorities and their lists change independently of the process's own certificate, so that
//! a bad renewal does not keep a revocation from taking effect, nor the reverse.

use std::path::Path;
use std::sync::Arc;

use jovial_types::{Error, Result};

use super::credentials::{CredentialFiles, Credentials, IdentityFiles, PeerKind, TrustFiles};

pub(super) struct LoadedCredentials {
    pub credentials: Arc<Credentials>,
    /// The files of `credentials`.
    files: CredentialFiles,
    last_read: (Result<TrustFiles>, Result<IdentityFiles>),
    /// Why `last_read` is not wholly in use.
    failure: Option<Error>,
}

impl LoadedCredentials {
    pub fn load(directory: &Path) -> Result<Self> {
        let (trust, identity) = (TrustFiles::read(directory)?, IdentityFiles::read(directory)?);
        let last_read = (Ok(trust.clone()), Ok(identity.clone()));
        let files = CredentialFiles { trust, identity };
        Ok(Self { credentials: Arc::new(files.parse(directory)?), files, last_read, failure: None })
    }

    /// Uses what has changed and is valid, and logs the rest. With `is_retry`, it also tries again
    /// what it has refused, such as a certificate that was not valid yet.
    pub fn reload(&mut self, directory: &Path, is_retry: bool) {
        let read = (TrustFiles::read(directory), IdentityFiles::read(directory));
        if read == self.last_read && !(is_retry && self.failure.is_some()) {
            return;
        }
        let mut failure = read.0.as_ref().err().or(read.1.as_ref().err()).cloned();
        let previous = self.files.clone();
        let trust = read.0.as_ref().unwrap_or(&previous.trust);
        let identity = read.1.as_ref().unwrap_or(&previous.identity);
        let candidates =
            [(trust, identity), (trust, &previous.identity), (&previous.trust, identity)];
        for (trust, identity) in candidates {
            let files = CredentialFiles { trust: trust.clone(), identity: identity.clone() };
            if files == previous {
                continue;
            }
            match self.replace_files(directory, files) {
                Ok(()) => break,
                Err(error) => drop(failure.get_or_insert(error)),
            }
        }
        if let Some(error) = failure.as_ref().filter(|_| failure != self.failure) {
            tracing::warn!(%error, "keeping the previous credentials");
        }
        (self.last_read, self.failure) = (read, failure);
    }

    fn replace_files(&mut self, directory: &Path, files: CredentialFiles) -> Result<()> {
        let (mut credentials, previous) = (files.parse(directory)?, &self.credentials);
        if let Err(error) = credentials.verify_peer(&PeerKind::Client, &credentials.chain)
            && credentials.verify_peer(&PeerKind::Client, &previous.chain).is_ok()
        {
            return Err(IdentityFiles::describe_refusal(directory, &error));
        }
        if credentials.principal == previous.principal {
            credentials.principal_change = previous.principal_change.clone();
        } else {
            previous.principal_change.cancel();
        }
        tracing::info!(directory = %directory.display(), "reloaded credentials");
        (self.credentials, self.files) = (Arc::new(credentials), files);
        Ok(())
    }
}
