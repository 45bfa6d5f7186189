# 756: Adding a domain again dropped its certificate

**Found by** a tester. `cirrus domain add` without `--certificate`, as for moving a domain to another service, silently removed the supplied certificate.

**Cause.** The request replaced the whole record.

**Fix.** A request without a certificate keeps the project's own unexpired one, and the command says so.

**Test.** `TestDomainKeyIsEncryptedAndDeletedWithService`.

**Cost.** To change from a supplied certificate to ACME, remove the domain first.
