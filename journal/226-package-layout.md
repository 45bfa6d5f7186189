# 226: One directory per role

`internal/` had 41 directories side by side, and only a convention kept roles from importing each other. Each package moved under
the one role that uses it, in one mechanical commit before any other work. `depguard` now enforces the direction.

`cluster/client` is imported as `clusterclient`, because the public `client` package has the same name.

The `startup` package (177) postponed etcd's metric registration by relying on the alphabetical order of package
initialization. It is deleted because of that dependence. The effect on start time was not measured.
