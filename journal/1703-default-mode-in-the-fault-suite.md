# 1703: The default start mode in the fault suite

## Problem

When the default stopped cloning, the suite's deployer asked for clones. Of the 31 services of the common workload, 22 were clones,
which the rules on freshness and single use omit. The six in the default mode all had a broker connection.

## Options

| Option | Result |
| --- | --- |
| Only change the mode | Not enough. The test app kept its event socket open, which prevents a suspension, so those services would boot at each wake. Only broker sessions had the counter that shows a second use of an image |
| Use the default everywhere | Loses the clones, which remain a setting |
| New groups for the default mode | Doubles the load, and the scenarios aim their faults at existing services |
| Give the default to each even index | Chosen. The schedule stays the same, and `NAME-0`, at which the scenarios aim, is in the default mode |

The app now closes its event socket when its last request ends, and reports each request's number within its boot. Two requests with one number show two uses of an image.
The group `lazy` had one service, a suspended clone. It has two now, at twice the rates. `TestPeak…` still clones: its rates were chosen for a scale-out without boots.

Earlier releases clone the test app by default. A use of `crypto/rand` in the app would prevent that, but the upgrade of a cloned revision is what operators run.
So the checker is told when each host was upgraded, and omits only the requests that began earlier.

A scenario with the common workload now has about 100 to 270 resumes of apps without a connection at boot, beside 45 to 210 of those with one.

## What the first runs found

No violation of a promise, on 16 CPUs of a machine with a load of 100 to 240. Two tests failed:

- **`cirrus leases` hid leaked leases.** Since it shows each lease's request, it omitted a lease without one as having just ended. The mutation that leaks leases was no longer reported.
  The host now asks the gate again, and omits only a lease that is gone.
- **`TestHomeGoesSilent` missed an answer.** The only slot of a service was released 37.6 s into an outage of 41.7 s, and a stream of 9 s took it. The test selected only operations that ended within the outage.
  It now requires that the response head does.

## A resume that never accepts

A new instance that accepts nothing within 10 s is replaced, and a resumed one is not ([892](892-late-accept-got-sigkill.md)). That stays, although a resume is now the usual wake.
The resumed app in `TestAppThatAcceptsLateKeepsItsState` is correct, sleeps for 14 s before it accepts, uses no CPU and waits for no server, so the host cannot tell it from a hung one.
The tests of the limit therefore use clones.
