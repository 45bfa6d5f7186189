# 674: All instances had one host name

Found by the `reports` tester. Two instances both held a lock whose owner is `host:HOSTNAME pid:PID`, as in delayed_job.

## Cause

Every sandbox shared one UTS namespace, and has the same process IDs.

## Fix

Each sandbox has its own UTS namespace, a random name, and its own `/etc/hostname` and `/etc/hosts`. A resume keeps the name, because the instance may hold a lock under it. A clone gets a new one, and the name of its boot still resolves, because runtimes such as Java cache it.

My first version made the two files read-only with `mount_setattr`. The slot's seccomp filter denies that call, so no host started; the upgrade tests showed it. A remount works.

Test: `TestEachInstanceKeepsItsOwnHostname`.

## Cost

One namespace and two bind mounts for each instance. A name that an app cached during its boot still repeats in clones, like any other value of the boot.
