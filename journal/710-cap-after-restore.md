# 710: After a restore, both clusters filled the cap

**Found by** the tester who followed the other testers' leads. 7 streams were open under a cap of 4, through an unmoved router and host.

**Cause.** That of entry 705. The restored cluster also handed out the whole cap at once, although an unmoved router and host can have open streams.

**Fix.** Hosts do not register while both a former router and a former host are silent. The wait ends one death delay after the silent routers are no witness majority. Backups and hosts report the witness set for that.

A restored cluster to which no former node has moved does not wait. Otherwise a backup could not be tested in an isolated network.

**Test.** `TestRestoredClusterAdmitsNothingWhileFormerNodesMayHoldSlots`. It fails with a build of 2161006.

**Cost.** If a disaster leaves routers and hosts silent, service resumes about 35 s later, or, if most witnesses are silent, when the operator removes them.
