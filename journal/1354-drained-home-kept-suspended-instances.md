# 1354: A drained home kept its suspended instances

**Found by** a tester, as a lead: the suspended instances of the only host had not stopped 8 s after `cirrus node drain`. They kept their connections and locks, and had not handled SIGTERM.

**Cause.** The suspension manager learned of an operator's drain only when the home moved. The last host in service stays the home.

**Fix.** While the node records show the host as draining and no other in service, the manager stops its suspended instances and suspends no other. My first version did so in every drain. A stop could then precede the move of the home, which would get no shutdown report.

**Test.** `TestDrainOfTheOnlyHostStopsItsSuspendedInstance` and `TestDrainedHomeKeepsNoSuspendedInstance`.

**Cost.** After `--cancel`, the last host's services start new instances.
