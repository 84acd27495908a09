# A lost path counted as damage, and an isolated standby as healthy

Found by independent tests of the core and of the operator's tools, by models.

**Symptom.** After a failover, a scrub pass reported `read_error` for 35 of 64 intact files. A standby that had not reached the store for 65 s was healthy in `/health`, `status` and `wait-healthy`.

**Cause.** The scrubber kept its route to the old owner ([bug-failover-trusts-heartbeat.md](bug-failover-trusts-heartbeat.md)), and that server answered a failed path like a bad sector.
A standby judged itself by the last route that it had received, however old.

**Fix.** After a failed read, a server reads the first and the last block of the reserved area. If both fail too, it answers `kUnavailable`, which gives no finding.
That also covers the 2 s before a move, and a LUN without a standby, which reloading the route alone would not. A standby reports a problem once its route is 15 s old, as an owner does.

**Cost.** One more read of 4 KiB per failed read. A pass waits for a LUN on which every read fails, instead of reporting each of its files.

**Tests.** `scrub/scrubber_reports_lost_path_as_damage` and `failover/isolated_standby_reports_healthy`.
