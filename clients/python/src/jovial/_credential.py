"""The files of a credential, and the check of a session's certificate against `ca.crl`.

gRPC cannot use a revocation list. So where there is one, a handshake of its own fetches the
session's certificate, and the channel then trusts only the certificates that passed the check.
"""

import contextlib
import datetime
import itertools
import logging
import queue
import re
import socket
import ssl
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import grpc
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization

from jovial._errors import InvalidError, UnavailableError
from jovial._monitor import start_thread

T = TypeVar("T")

Chain = tuple[x509.Certificate, ...]
"""A session's certificate, and then its issuers."""

RELOAD_INTERVAL_SECS = 0.5
LIST_PATTERN = re.compile(rb"-----BEGIN X509 CRL-----.*?-----END X509 CRL-----", re.DOTALL)

_logger = logging.getLogger("jovial")


@dataclass(frozen=True)
class Identity:
    """`tls.key` and `tls.crt`."""

    key: bytes = field(repr=False)
    certificate: bytes

    def validate(self) -> None:
        certificate = x509.load_pem_x509_certificate(self.certificate)
        key = serialization.load_pem_private_key(self.key, password=None)
        if key.public_key() != certificate.public_key():
            raise ValueError("tls.key is not the key of tls.crt")
        if not is_current(certificate):
            raise ValueError("tls.crt has expired or is not valid yet")


@dataclass(frozen=True)
class Trust:
    """`ca.crt`, and `ca.crl` if it exists."""

    authorities: bytes
    revocations: bytes | None

    def validate(self) -> None:
        x509.load_pem_x509_certificates(self.authorities)
        if self.revocations is not None and not self._parse_lists():
            raise ValueError("ca.crl has no PEM revocation list")

    def _parse_lists(self) -> list[x509.CertificateRevocationList]:
        return [
            x509.load_pem_x509_crl(pem) for pem in LIST_PATTERN.findall(self.revocations or b"")
        ]

    def is_revoked(self, chain: Chain) -> bool:
        return any(
            revocations.issuer == certificate.issuer
            and revocations.get_revoked_certificate_by_serial_number(certificate.serial_number)
            is not None
            for revocations in self._parse_lists()
            for certificate in chain
        )

    def fetch_chain(self, address: str, timeout: float) -> Chain:
        """Returns the certificates of the first session at `address` that proves to be trusted."""
        results: queue.SimpleQueue[Chain | Exception] = queue.SimpleQueue()

        def fetch_from_host(host: str) -> None:
            try:
                results.put(self._fetch_host_chain((host, port), url.hostname, timeout))
            except Exception as error:
                results.put(error)

        try:
            url = urlsplit("//" + address.removeprefix("dns:///"))
            port = url.port or 443
            hosts = {str(entry[4][0]) for entry in socket.getaddrinfo(url.hostname, port)}
        except (OSError, ValueError) as error:
            raise UnavailableError(f"cannot resolve {address}: {error}") from None
        try:
            for host in hosts:
                start_thread(fetch_from_host, host)
        except RuntimeError as error:
            raise UnavailableError(f"cannot verify the session at {address}: {error}") from None
        failures = []
        for _ in hosts:
            if not isinstance(result := results.get(), Exception):
                return result
            failures.append(str(result))
        raise UnavailableError(f"cannot verify the session at {address}: {'; '.join(failures)}")

    def _fetch_host_chain(
        self, address: tuple[str, int], hostname: str | None, timeout: float
    ) -> Chain:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        authorities = x509.load_pem_x509_certificates(self.authorities)
        context.load_verify_locations(cadata=encode_certificates(authorities).decode())
        with (
            socket.create_connection(address, timeout) as transport,
            context.wrap_socket(transport, server_hostname=hostname) as connection,
        ):
            # `SSLSocket` has this method only from Python 3.13 on.
            entries: list[Any] = connection._sslobj.get_verified_chain()  # type: ignore[attr-defined]
        chain = tuple(x509.load_pem_x509_certificate(e.public_bytes().encode()) for e in entries)
        if self.is_revoked(chain):
            raise ValueError(f"the certificate of {address[0]} is revoked")
        return chain

    def validate_identity(self, identity: Identity) -> None:
        identity.validate()
        chain = tuple(x509.load_pem_x509_certificates(identity.certificate))
        if self.is_revoked(chain):
            raise ValueError("tls.crt is revoked")
        authorities = x509.load_pem_x509_certificates(self.authorities)
        for certificate, authority in itertools.product(chain, authorities):
            with contextlib.suppress(InvalidSignature, ValueError):
                return certificate.verify_directly_issued_by(authority)
        raise ValueError("no authority of ca.crt has issued tls.crt")


@dataclass(frozen=True)
class Credential:
    identity: Identity
    trust: Trust

    def create_channel_credentials(self, chains: Iterable[Chain]) -> grpc.ChannelCredentials:
        """With a revocation list, the channel trusts only the sessions of `chains`."""
        roots = self.trust.authorities
        if self.trust.revocations is not None:
            roots = encode_certificates(chain[0] for chain in chains)
        return grpc.ssl_channel_credentials(roots, self.identity.key, self.identity.certificate)


class CredentialDirectory:
    """Follows the files. An invalid identity does not keep a revocation from taking effect."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._credential = Credential(self._read_identity(), self._read_trust())
        try:
            self._credential.trust.validate()
        except ValueError as error:
            raise InvalidError(f"cannot use ca.crt or ca.crl in {path}: {error}") from None
        self._read_at = time.monotonic()
        self._failures: dict[type, str] = {}

    def get_credential(self) -> Credential:
        """Returns the current contents of the files, or else the last valid ones."""
        if time.monotonic() - self._read_at >= RELOAD_INTERVAL_SECS:
            self._read_at, previous = time.monotonic(), self._credential
            trust = self._reload_part(previous.trust, self._read_trust, Trust.validate)
            identity = self._reload_part(
                previous.identity, self._read_identity, trust.validate_identity
            )
            self._credential = Credential(identity, trust)
        return self._credential

    def _reload_part(self, previous: T, read: Callable[[], T], validate: Callable[[T], None]) -> T:
        try:
            if (part := read()) != previous:
                validate(part)
        except (OSError, TypeError, ValueError, UnsupportedAlgorithm) as error:
            if self._failures.get(type(previous)) != str(error):
                self._failures[type(previous)] = str(error)
                _logger.warning("keeping the previous credentials of %s: %s", self._path, error)
            return previous
        self._failures.pop(type(previous), None)
        return part

    def _read_identity(self) -> Identity:
        return Identity(*((self._path / name).read_bytes() for name in ("tls.key", "tls.crt")))

    def _read_trust(self) -> Trust:
        authorities = (self._path / "ca.crt").read_bytes()
        try:
            return Trust(authorities, (self._path / "ca.crl").read_bytes())
        except FileNotFoundError:
            return Trust(authorities, None)


def is_current(certificate: x509.Certificate) -> bool:
    now = datetime.datetime.now(datetime.UTC)
    return certificate.not_valid_before_utc <= now <= certificate.not_valid_after_utc


def encode_certificates(certificates: Iterable[x509.Certificate]) -> bytes:
    return b"".join(entry.public_bytes(serialization.Encoding.PEM) for entry in certificates)
