# 515: Without a controller, a router lacked most ACME certificates

The `edge` tester killed the controller, and visited a domain through a router that had not served it.

## Cause

A router copied a certificate only during its first handshake for the name.

## Fix

A controller rewrites the domain's record with each stored certificate. Routers copy the certificate in the background whenever the feed or their stored table presents the record, unless their copy is in the first half of its lifetime. Putting the certificate in the record would have needed a migration.

## Test

`TestACMECertificateIsSharedAndSurvivesARestartWithoutControllers`

## Cost

Every router stores every ACME certificate. At its start it makes one to three serial reads for each domain without a recent copy.
