# 711: A node never renewed its certificate after its controllers were replaced

**Found by** the `operator` tester. It called the address of a removed controller every 5 s.

**Cause.** The renewal's client read the list once.

**Fix.** Each attempt reads the stored list.

**Test.** `TestCertificateRenewalUsesControllersStoredAfterTheStart`.

**Cost.** None.
