# A flipped bit in the version of `identity` stopped the node

**Found by** a tester of disks.

**Symptoms.** The node exited with "unsupported format version", although `identity.copy` was intact.

**Cause.** The checksum omits the version, and an unknown version bypassed the copy so that a later release's file is never replaced.

**Fix.** A field that is no version, or a file that differs from its copy in one bit, is damage. A later release rewrites both files before it
stores anything else, so restoring the one from the other is safe.

**Test.** `restore_the_identity_whichever_bit_of_its_header_is_flipped`.
