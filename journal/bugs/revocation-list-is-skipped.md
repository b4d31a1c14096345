# A revoked credential works if its list does not begin a line of `ca.crl`

**Found by** a tester of the clients.

**Symptoms.** `ca.crl` has two lists, and one follows a byte-order mark or a list without a final newline. Nodes and sessions log a
successful reload, and accept the certificates that this list revokes.

**Cause.** The PEM parser takes a line that does not start with `-----BEGIN` for a comment. Authorities and certificates were skipped in the same way.

**Fix.** All four files of a credential are read without byte-order marks, and with a newline between adjacent sections. A `ca.crl` of which
any list is still not parsed is refused, and so is one with a part in DER or UTF-16.

**Cost.** A list that is commented out must be deleted.

**Tests.** `read_every_section_of_concatenated_pem_files` and `refuse_revocation_file_with_unparsed_list`.
