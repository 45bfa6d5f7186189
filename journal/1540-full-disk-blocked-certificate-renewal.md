# 1540: A full disk blocked the renewal of a node's certificate

**Found by** following a tester's lead. A router on a full tmpfs, with a certificate of 4 min, logged `cannot renew the node's certificate` and kept the old one. With the real lifetime, the disk must stay full for half a year before the certificate expires.

**Cause.** `Identity.Replace` used a new key pair only after an atomic write, which needs new blocks.

**Fix.** The node uses the key pair whether or not the write succeeds, and renews every 5 s until one is stored. In the stored certificate's last 30 days, a write that finds no space overwrites the file in place, so that a restart finds a valid certificate.

**Tests.** `TestRouterWithAFullDiskRenewsItsCertificate`, on real processes, and `TestUnstoredCertificateIsUsedAndItsWriteIsRetried`. Both fail without the fix.

**Cost.** A power loss during the overwrite can tear the file, and the node must then join again. A full copy-on-write filesystem can refuse the overwrite, so a node that restarts on one after the expiry must join again too. Neither was tested.
