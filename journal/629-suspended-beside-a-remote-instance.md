# 629: The home suspended an instance while another host ran one

**Found by** the `suspension` tester. The suspended leader kept its advisory lock, and the instance on a standby never got it.

**Cause.** Other hosts sent notices only while their instance started, and the home forgets a notice that finds nothing suspended.

**Fix.** A host repeats the notice every second for as long as it has an instance or a build of the service, also if it was the home at first.

**Test.** `TestInstanceNotifiesTheHome`.

**Cost.** One message a second for each service that runs off its home. The home may save its instance and stop it within the next second. The protocol is unchanged.
